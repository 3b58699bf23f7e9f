# Only the leader's indexing limited writes

**Found by** a model's reading of the code.

**Symptom.** With both followers unable to index, the leader accepted puts without a limit, so its failure would leave only stale replicas. A leader that lagged
alone refused puts instead, although a majority was current.

**Cause.** A leader knew only its own lag.

**Fix.** A follower that lags by over 0.5 s reports that to its leader four times a second, by organization. The lag that a majority of the voters
reports paces and refuses puts like the leader's own. A leader that lags by over 3 s yields to a voter with under a quarter of that.

**Test.** `TestLagOfBothFollowersRefusesPuts`, `TestLeaderYieldsIfOnlyItsIndexingLags` and `TestOnlyCurrentReportsOfAMajorityOfVotersCountAsLag`.

**Cost.** The faster follower now also limits the write rate. One whose reports do not arrive counts as current.

**Failed attempts.** One number in each Raft message was rejected on paper: a single slow document would have refused every organization of its partition.
