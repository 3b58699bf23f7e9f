# Two recoveries from the same disks used the same partition IDs

**Found by** a model-run review of [recovery numbers](recover_interrupted.md).

**Symptom.** Both continued with the same ID. No wrong answer was shown: nodes check ranges, and positions of feeds and searches name their recovery. By the code, a mark
from the first history could make a new partition of the second demand `recover`.

**Cause.** IDs have 32 bits, too few for a recovery number, so they rose by a constant.

**Fix.** They also rise by the low 20 bits of the number.

**Test.** `control.TestRecoveriesFromSameMapUseDifferentPartitionIDs`.

**Cost.** The IDs last for about 7,000 recoveries instead of 65,000. Two histories with n splits each still overlap with a probability of n in 500,000.
