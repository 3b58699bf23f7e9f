# Contradictions between pages

A model-run list of the manual's promises found 22 pairs of statements that contradict each other. Where the product breaks the stronger one by a defect, that is a bug with
its own entry. In the others, the general statement omitted an exception that another page specifies, and the page was corrected.

| Statements | Decision |
| --- | --- |
| A write with 4xx is not applied, but a refused put saves its ACL, and a withheld or fenced change closes its register. | Both exceptions only revoke. api.md names them once, and guarantees.md links there. |
| A conflict applies nothing, but a put's ACL is decided separately. | A conflict applies no ACL either, which the conformance check tests. A conflict needs a correction, so nothing is acknowledged. |
| Permission changes apply after a refused edit, but dependent lines can get 429. | They are then withheld and still revoke, as failed-writes.md says since [that rule](withheld-lines.md). |
| A hit belongs to its version, but an attribute update keeps an older text. | That is the purpose of the update. guarantees.md says so. |
| Within four assumptions no answer is wrong, but a replica's data may change and pass its checksums. | The third assumption named only memory. It now names the data. |
| A score does not depend on the user, but whether `name:value` is a condition does. | Deciding it from unreadable documents would leak attribute names. schemes.md lists the dependency. |
| Only a cutover returns to a rejected generation, but the API's rollback can. | The first is the console's rule, and says so. |
| No cutover refuses a rollback, but `if_epoch` does. | The caller asked for that precondition. |
| A 503 comes within 10 s, but bulk requests, gates and splits take longer. | The time runs from a fault. `running_gate_fails_after_ten_seconds` breaks it, as [a page of the feed](bugs/feed_page_fails_after_ten_seconds.md) did. |
| The root token may do everything, but issues no user token. | A user token is revoked with its issuer, and the root token cannot be revoked. |
| Stemmers go before `fold_accents`, but not in `german`. | `stem_german` removes umlauts itself. |
| A drained node exits, or joins as a new one. | It exits. Only one that was retired after the timeout joins again. |
| An erasure is permanent, but `recover` can undo it. | That takes the loss of two disks, and `recover` says what it undoes. |
| No token of the old cluster works, but the root token can. | The root token belongs to the credentials. |
| Any 4xx is exit code 3, but `import` has others. | `import` sends many requests, and has its own table. |
| 800 cores against 330, and 360 GB against 260. | The rules include a margin, and the extrapolation is the use. sizing.md gives both. |
| `helm upgrade` replaces nodes before routers, or not. | It replaces both at once. The chart needs 1.35 for the pod's zone label; that it never ran on a cluster stays stated. |
| Routers hold no state, but `recover` reads their map. | They store nothing, and sizing.md says to leave them running. |

The rest were omissions: an export has synonyms, `ListRepairs` has awaiting registers, and a standby is created with `--follow`.
The two meanings of a slow node belong to two mechanisms, moving leaderships and moving replicas, and each page defines its own.
