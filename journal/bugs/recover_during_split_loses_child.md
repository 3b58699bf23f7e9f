# `recover` during a split lost a healthy partition

**Found by** an independent model-run test of the recovery fixes.

**Symptom.** A partition with three healthy voters split while `recover` ran. The child got a new ID that no replica had, and its documents became unreachable. In other runs, the child was forced to one voter.

**Cause.** [The central plan](recover_without_voter.md) took its survey for one instant. The map was fetched after the inspections, so a new split looked like one that the survivors had lost. A founder that had not yet applied a split counted as lost.

**Fix.** The nodes are inspected again after the map is fetched. A founder that votes in the parent, and has never had the child, counts as a survivor if the child then has a proven majority. Nodes report their tombstones, which distinguish such a founder from a removed one.

**Test.** `node.TestSplitDuringSurveyIsNotLost` and `node.TestRecoveryWaitsForInitialVotersThatCompleteAMajority`.

**Cost.** One more call to each node in a round.
