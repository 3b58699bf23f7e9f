# A revocation in a bulk request waits for the indexing of a large put before it

**Found by** not recorded.

**Symptom** A revocation behind a text of 8 MB waits up to 6.5 s, if that is in another partition or further edits lie between them.

**Cause** A router writes a dependent line only after the put's reply, which waits for the indexing.

**Fix** Open: not reached. It is fixed [within one record](large_put_delays_revocation_of_its_partition.md). [A design for the rest](../acknowledgment-behind-large-text.md#decision) was not built.

**Test** The script, an expected failure. Its control has a text of 152 KB.
