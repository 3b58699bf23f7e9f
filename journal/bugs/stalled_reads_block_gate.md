# One node whose reads stalled blocked every cutover and split

**Found by** an independent model-run test of the core.

**Symptom** A cutover had no answer after 45 s, nor had the split behind it. `cluster --check` passed.

**Cause** The gate waits for each node that answers its probes, and a probe reads no disk.

**Fix** The probe's answer has [the age of a stalled read](stalled_reads_block_deletes.md). From 10 s on, the node counts as silent. Watching an audit's progress instead would also drop one that only waits for its turn.

**Test** `TestGatePassesWithoutNodeWhoseReadsStall`.

**Cost** A field that an earlier release neither sets nor reads.
