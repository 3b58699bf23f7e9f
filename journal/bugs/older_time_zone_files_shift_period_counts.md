# Different time zone files shifted the periods of a range facet

**Found by** an independent model-run test of the design review.

**Symptom** A count of 15 June was reported for 14 June, May and the year before.

**Cause** A node sent only each period's start, and the router looked it up under its own rules.

**Fix** Nodes also send the end and both offsets. If periods overlap, or a node of the previous release sends a start that the router's rules lack, the answer is 503 and names tzdata.

**Test** `router.TestPeriodsHaveTheBoundsOfTheNodesTimeZoneRules`, `coordinator.TestPartitionsMustAgreeOnTheEndOfAPeriod`.

**Cost** About 20 bytes for each period. A split organization gets that 503 for as long as its nodes disagree on a counted period.
