# One organization's flood slows the searches of another

**Found by** a model-run measurement of [isolation](../isolation.md).

**Symptom** While one organization floods the cluster with searches, the p99 of another exceeds 150 ms.

**Cause** Not recorded for this script.

**Fix** Open: tried and failed. After [four changes](../isolation.md#four-floods), three of four floods still missed 150 ms. Three further ones were not kept.

**Test** The script, an expected failure. Its control has no flood.
