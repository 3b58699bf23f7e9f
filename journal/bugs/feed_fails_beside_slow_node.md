# A page that opened a snapshot could get 503 beside one silent node

**Found by** a model's reading of the code.

**Symptom.** If the replica that had just kept a snapshot did not answer its confirmation, the page failed although two replicas served. It was not seen on real processes:
in 370 s with 22 successive faults of one node's links (delays of up to 1.5 s, or as little as 50 kB/s), none of 9,782 pages failed.

**Cause.** Only later reads of a snapshot fell back to the present state.

**Fix.** The confirmation does so too.

**Test.** `router.TestPageReadsPresentStateIfItsNewSnapshotIsUnreachable`.

**Cost.** That page takes 8 s longer, and so does its 503 if the whole partition fails at that moment.
