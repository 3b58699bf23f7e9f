# A mark was ignored if the second disk was restored during the first one's catch-up

**Found by** an independent model-run test of the fix for [two old disks](k6_two_old_disks.md).

**Symptom.** A revoked user read the document again, and `cluster --check` passed, although one node's mark showed the revocation as committed.

**Cause.** Only the first phase of a proof compared the replies with the marks. In the second, the restored voter's new reply lowered the log that the replica had to reach.

**Fix.** Both phases make that comparison, so the partition waits for `recover`.

**Test.** `changelog.TestMarkExposesDiskThatIsRestoredDuringCatchUp`.

**Cost.** None.
