# An export did not finish although no group was both allowed and denied

**Found by** an independent model-run test of [the cut of the feed](feed_readers_starve_export.md), which caused it.

**Symptom.** Under 300 membership writes a second to a split organization, with 50 ms of delay on all links, an export timed out if a deleted document had once denied the group.
It also did if the users of a denied group and the subgroups of an unrelated group changed.

**Cause.** The filter of the groups in ACLs forgot a group only at a restart. And an attempt failed on any change of nesting together with one of a denied group.

**Fix.** The filter counts the live ACLs of each group. A replica copies it together with the state that it reads, so it covers exactly the documents of the cut. That includes the home
partition, whose filter the router now passes back. Hashes have 22 bits instead of 16, which makes a false match 64 times rarer.

Whether a group reaches an allowed or a denied one is now decided on the union of the interval's nestings. If no written membership leads to both kinds, the cut has each
path to a denied group that existed at any moment, and only those paths to an allowed group that existed at every moment.

**Test.** `replica.TestRevocationsAreSufficientOnlyIfTheyCannotGrantAccess`, `replica.TestRevocationsUnderRandomNestingGrantNoMoreThanAnyMoment` and `router.TestCutUsesGroupFilterOfEveryPartition`.

**Cost.** A counter for each group in an organization's ACLs. A changed ACL hashes its old groups too. A read of a split organization's partition carries about 2 bytes for each group, and at most 1 MiB.

**Limit.** Writes to a group of both kinds [need a hold](export_fails_while_denied_group_changes.md). A denied subgroup of an allowed group counts as both, since joining it can grant and revoke access.
A group that is only denied counts as allowed by a false match with a probability of 0.1% beside 5,000 allowed groups.
