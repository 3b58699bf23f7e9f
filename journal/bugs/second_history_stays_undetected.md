# Two histories that never meet stay undetected

**Found by** a model's reading.

**Symptom** Restored disks serve without an acknowledged revocation, while the only node that has it stays down.

**Cause** No message passes between the two histories.

**Fix** Open: no fix is possible. [Each has the inputs of a cluster whose other disks are lost](../recovery-limits.md), which must serve.

**Test** The script, an expected failure. Its control starts that node.
