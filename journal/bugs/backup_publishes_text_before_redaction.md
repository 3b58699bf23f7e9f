# A backup under writes held a state that never existed

**Found by** an independent model-run test of backups.

**Symptom.** A restore paired unredacted text with the ACL that published the redacted one. The same cause paired an old ACL with a new membership (`backup_grants_access_that_never_existed`),
and ended a backup with a reset whose value was missing (`backup_ends_with_reset_without_value`, `backup_ends_with_member_reset`).

**Cause.** A page read each partition up to a common horizon, which was in the past of a busy one. The feed has only a register's last write, so a register that was written before the
horizon and again after it was missing, while later changes of other registers were present.

**Fix.** A page that is caught up ends with a *cut*: the whole state of each partition, at a moment of its own. The changes beyond the horizon are its *tail*. `next` does not pass them, so the
following page repeats them. A split organization's memberships are read before its other partitions; [feed_readers_starve_export](feed_readers_starve_export.md) explains what happens if both change meanwhile.

**Test.** `router.TestCaughtUpFeedGrantsOnlyAccessThatExisted` runs one sequential writer between all of a page's calls.
`e2e.TestBackupUnderWritesGrantsOnlyAccessThatExisted` exports under six writers with a skewed clock.

**Cost.** Changes can repeat, and positions rise only within a page. A caught-up page of a split organization takes two or three more round trips, or more under membership writes.

**Failed attempts.** On paper: refusing `caught_up` whenever a register has moved never ends under steady edits. Built and removed: reading every partition as its clock passed an instant
slightly in the future, while the home partition's leader held membership writes. That repeated no change, but delayed revocations and failed on slow links.
