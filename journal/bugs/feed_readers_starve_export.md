# Exports failed on a slow link or beside other readers, and the feed delayed revocations

**Found by** an independent model-run test of [the first fix for inconsistent backups](backup_publishes_text_before_redaction.md), which caused it.

**Symptom.** With 400 ms of delay to one leader (`export_fails_with_one_slower_node`), or 200 ms and six other readers under membership writes, no export finished.
A page also held a split organization's membership writes, removals included, for up to 4.3 s.

**Cause.** A page had to reach every partition before a chosen instant, and had to finish while a hold lasted. Both had time limits, and any reader ended the hold for all.

**Fix.** The instant and the hold are deleted. A page reads each partition to its present end, and for a split organization in this order:

1. The home partition, with the memberships.
2. The other partitions. If none has changed since a read before step 1, the states existed together.
3. Otherwise, the home partition's membership writes since step 1. Replicas keep those in memory for 30 s, because the store has only a register's last write.
   The page adds the ones that take access away: additions to groups that are only denied, and removals from groups that are never denied. A later page brings the others.

Each document was read between steps 1 and 3, and the resulting memberships grant no more than those of any moment in that interval. Every line is a real write, and every write that was
acknowledged before the request is there. The first two attempts accept no membership write at all, so most backups have memberships of exactly one moment.
An attempt fails on a repair, and on a write to a group that is [both allowed and denied](export_fails_without_denied_group.md).

**Test.** `router.TestFeedCatchesUpOverSlowLink`, `router.TestCaughtUpFeedGrantsOnlyAccessThatExisted`, `replica.TestRevocationsAreSufficientOnlyIfTheyCannotGrantAccess`,
`replica.TestFeedSnapshotEndsWithItsRevocations` and `e2e.TestBackupUnderWritesGrantsOnlyAccessThatExisted`. In the two original cases, an export takes 5 s and 2 s.

**Cost.** Changes can repeat. A page may take 45 s instead of 7.5 s, though each of its calls still has the shorter timeout. A backup can lack a grant that preceded one of its revocations, if both came during its last request. Each organization's catalog has a filter of the
groups in its ACLs.

**Limit.** If every attempt meets both a document write and a write to a group that is allowed and denied, [a snapshot holds membership writes](export_fails_while_denied_group_changes.md) after all.
Without delaying a write or trusting clocks, no reader can finish in general. Outside the home partition, let document A
allow a group, and D everyone but that group. Ann keeps joining and leaving it, and both documents keep being edited, many times during each message. Each partition's log, and so each reply, is the same whether
a given version of A existed only while Ann was out, or also while she was in; likewise for D. Whichever versions the reader returns, there is an execution with the same replies in which Ann could read neither.
But a backup has her in the group or not, and so grants one of them. The present rule is coarser than that, since it does not ask which documents changed.

**Failed attempts.** On paper: retrying until no membership changes starves at 300 changes a second once a round trip takes 20 ms. A cut at one timestamp leaks when clocks differ by more than a write takes.
Ordering the partitions' timestamps on every write would make revocations depend on other partitions.
