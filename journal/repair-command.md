# How does one command read the source between the two steps of a repair?

A repair is safe only if its value is read after it has begun: a delete that arrives earlier is `superseded` and forgotten. `org repair` read one line from standard input.

| Option | Verdict |
| --- | --- |
| Begin, then read standard input | Rejected. In `psql ... \| genswitch repair`, the shell starts both at once, so the query usually runs first. The command would look safe and not be. |
| Read standard input only from a terminal | Rejected. Scripts would have no way in, and it needs terminal detection. |
| Two commands, with the token passed between them | Rejected. The register stays closed if the operator forgets the second. |
| Run the operator's command, given after `--` | Chosen. The order holds by construction, and `-- cat` remains for a pasted value. |

The command names a document, not a register. Sources usually give the ACL the version of the put, so both are stuck, and two separate repairs leak in either order: the correct
ACL exposes the mistaken text, or the mistaken ACL the correct text. So it begins both before it completes either.

An interrupted repair needs no state file. The register's state returns the token, and whoever reads it there does so after the beginning too.
