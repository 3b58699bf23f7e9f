# A reader of the feed discarded an attribute update that a repair kept

**Found by** an independent model-run test of other tests' leads.

**Symptom.** After a repair without a stuck version, the reader had the attributes of the put, and the cluster those of the later update.

**Cause.** The begin raised the epoch, but the update kept its position, which the reader had passed.

**Fix.** From record version 5, a begin of the content takes two positions, and a kept update moves to the first. Discarding it would lose an acknowledged write.

**Test.** `store.TestFeedRepeatsTheAttributeUpdateThatARepairKeeps`.

**Cost.** It needs cluster version 2.
