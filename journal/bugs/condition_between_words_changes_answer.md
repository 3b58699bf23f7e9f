# A condition between two words changed their hits

**Found by** an independent model-run test of search properties.

**Symptom** `user status:open name` missed `username`, and `gift status:open card` boosted `gift lost card`.

**Cause** A condition had an index among the words, and ended their run.

**Fix** Neither a condition, nor its keywords and groups, do.

**Test** `search.TestConditionChangesNoHitOrScoreOfTheWords`.

**Cost** It acts from cluster version 2.
