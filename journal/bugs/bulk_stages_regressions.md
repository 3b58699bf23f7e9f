# Bulk stages and the import's line scheduler caused five regressions

**Found by** an independent model-run test of an attempt to fix three bugs: [a membership passes a refused ACL](membership_passes_refused_acl.md),
[an import withholds revocations](import_withholds_batch_of_revocations.md), and [a restore is slow](restore_sends_request_for_each_member.md). No release had the attempt.

**Attempt** The router wrote replayed and ordered lines in stages, with a membership one stage after an ACL that followed an edit and replaced a stored ACL.
The import sent full batches, and let single lines wait for the unfinished lines that they depended on.

| Regression | Symptom | Cause |
| --- | --- | --- |
| A retry let a member pass an edit | With a low disk, a file redacted a ticket, narrowed its ACL and added eve to the remaining group. She found the unredacted text. | The ACL applied. The retry had only the put and the member, so neither the router nor the import saw a dependency. |
| A put with a superseded ACL passed a denied member | Without any fault, eve briefly read a secret that was put after her addition to a denied group, in 19 of 20 imports. | The put's ACL had no deny, so it got the first stage. It lost to the stored ACL, which had one. |
| A removal passed a refused member in the next window | In a request of over 50,000 lines that moved eve between two denied groups, only the removal applied, and she read the document. | Each window forgot the stages of principals. |
| An import timed out in stages | With a round trip of 50 ms, 300 rounds of a put, an ACL with a deny and a removal failed after 60 s, also with `--resume`. They had taken 0.7 s. | Each round added a stage of sequential log writes, so every request exceeded the import's timeout of 20 s. |
| Stages withheld an unrelated removal | With a low disk, a `remove_member` got 429 although no ACL had a deny. | A put whose stored ACL had not been read counted as denying. |

**Fix** The stages and the scheduler were reverted, since these are worse than the three bugs, which are open again.

**Test** `TestNewMemberWaitsForARefusedEditWhoseACLHasApplied` and `TestPutFollowsAnEarlierMembershipAlthoughItsACLHasNoDeny` cover the first two. All five reproductions pass after the revert.
The attempt's randomized test had passed, because it modelled a single request without versions or text. A further attempt needs a model with those, and with retries and windows.
