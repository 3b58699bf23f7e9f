# An erasure missed a replica that 0.1.0 had moved away

**Found by** an independent model-run test of erasure.

**Symptom.** A node that had given up a replica under 0.1.0 still had its texts in the log 100 s after an upgrade and an erasure.

**Cause.** Such a node never learns of the erasure, so the deletion of a replica requests a scrub. 0.1.0 had none.

**Fix.** Every upgrade of the store requests a scrub. That also removes what the other bugs of erasure have left.

**Test.** `TestUpgradeRequestsScrub`.

**Cost.** One scrub on each node after its upgrade.
