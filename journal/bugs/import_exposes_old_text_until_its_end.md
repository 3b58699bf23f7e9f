# A standby exposes an old text until its import ends

**Found by** a review of [the order of a document's lines](import_grant_overtakes_redaction.md). It is open.

**Symptom** The primary redacts a ticket, adds eve to its allowed group, and edits it again. Between the two lines of that increment, eve reads the unredacted text on the standby.
An import also writes memberships in parallel with documents, so a membership can pass a put that precedes it in the file.

**Cause** An increment has only each register's last write, and the standby answers queries between its lines.

**Failed attempts** A build held back every `add_member` until all other lines were written. It passed the script, but moved the leak to denied groups, so it was removed.
Each history below ran on real clusters, with the import cut after each line. The increment is always `add_member` of eve to G and then a put, and the primary never shows eve the secret.

| The ticket on the standby | The increment's put | In file order | With `add_member` last |
| --- | --- | --- | --- |
| Secret, allows G | Redacted, allows G | Leaks | Safe |
| No secret, allows everyone and denies G | Secret, same ACL | Safe | Leaks |
| Secret, allows G | Secret, allows everyone and denies G | Leaks | Leaks |

In the third history, the primary had an empty ACL while eve joined G, and the put replaced it. That increment has two lines and both orders leak, so no order of lines is a complete fix.

Three other changes were rejected without being built:

- Choosing the order for each group needs every ACL and nested group of the standby, which the import does not have.
- Hiding each edited document first, with a delete below its version, loses the document if its put is then refused.
- The feed could omit a `set_acl` that a later put carries. If a delete replaced that put before the reader reached it, the reader would never get the ACL.

**Fix** None. It needs a replicated state in which an organization refuses queries from an import's first line to its last, across failures of the import, or a transaction over several partitions.
The manual said to send a cluster no searches until its import has ended.

**Test** `import_exposes_old_text_until_its_end`, an expected failure.
