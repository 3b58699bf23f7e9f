# `recover` forced a new child to one voter, although its other founders were running

**Found by** a model-run review of [the fix for splits during a recovery](recover_during_split_loses_child.md). It was reproduced in a test of the plan only.

**Symptom.** If the founders that had yet to apply a split were unproven, the plan excluded them. By the code, they could finish their proofs before the exclusion arrived,
and acknowledge writes that the forced voter then discarded.

**Cause.** Such founders counted as survivors only if they completed a proven majority.

**Fix.** They always count, and the recovery waits for them. One whose log lacks the split counts as empty.

**Test.** `node.TestRecoveryExcludesNoInitialVoterThatHasYetToCreateTheChild`.

**Cost.** None.
