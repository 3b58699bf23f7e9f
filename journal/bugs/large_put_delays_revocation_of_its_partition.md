# A revocation directly behind a large put waited for its indexing

**Found by** reading, for `large_put_delays_bulk_revocation`. That case has a split organization, but any had the delay.

**Symptom** A `remove_member` behind 8 MB of Base64 took effect after 6.8 s. It now does after 0.3 s.

**Cause** The put filled its record, and the router sends the next record only after the reply, which waits for the indexing.

**Fix** Up to 64 KiB of permission changes still join a full record, and a leader does not cut them from a large text. The order of lines is unchanged.

**Test** `ingest.TestPermissionChangesJoinTheRecordOfALargePut`, and the case of this name.

**Cost** None. A line of another partition, or behind a further edit, [still waits](../acknowledgment-behind-large-text.md).
