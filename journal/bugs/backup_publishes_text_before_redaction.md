# A backup under writes held a state that never existed

**Found by** an independent model-run test of backups.

**Symptom.** A restore paired unredacted text with the ACL that published the redacted one. The same cause paired an old ACL with a new membership (`backup_grants_access_that_never_existed`),
and ended a backup with a reset whose value was missing (`backup_ends_with_reset_without_value`, `backup_ends_with_member_reset`).

**Cause.** A page read each partition up to a common horizon, which was in the past of a busy one. The feed has only a register's last write, so a register that was written before the
horizon and again after it was missing, while later changes of other registers were present.

**Fix.** If a partition has changes beyond the horizon, the router chooses an instant slightly ahead of every clock. Each replica takes a store snapshot just before it applies the first record
past that instant, and answers from it. With skewed clocks those are different moments, so the router also checks that no membership of a split organization changed meanwhile. If one did,
it repeats the read while the home partition's leader holds such writes. The hold only gives progress; the check gives safety, also if the hold is lost with its leader.

**Test.** `router.TestCaughtUpFeedHoldsStateThatExisted` runs one sequential writer between all of a page's calls, with late requests and lost holds.
`e2e.TestBackupUnderWritesHoldsStateThatExisted` exports under six writers with a skewed clock.

**Cost.** Under writes, a caught-up page of several partitions takes about four more round trips, and appends one record to each idle partition. A hold delays one organization's membership writes by
about as much, and by at most 4.3 s.

**Failed attempts.** On paper: refusing `caught_up` whenever a register has moved never ends under steady edits. Delivering the changes beyond the horizon without advancing `next` needs nothing
from the nodes, but repeats changes, which readers and two of the history checkers rely on not happening. Pushing the clocks to the instant, instead of waiting for it, lets concurrent readers
drive them ahead of real time.
