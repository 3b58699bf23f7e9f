# An upgrade with one node down stopped the cluster

**Found by** an independent model-run test of backups and upgrades.

**Symptom** Two of three nodes served under 0.1.0. After their upgrade, every replica waited for the third.

**Cause** The high-water mark of version 1 counted as missing, so the upgrade looked like a reboot of every machine.

**Fix** Such a mark vouches for a log that has no incarnation yet, as it did under 0.1.0. The log takes its first incarnation and stays proven.

**Test** `TestMarkOfVersion1VouchesOnlyForLogWithoutIncarnation`.

**Cost** That one start has the protection of 0.1.0: the mark cannot tell that the disk is an earlier copy from another machine.
