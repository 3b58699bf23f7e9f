# Table damage beyond the parity stops a partition while another node is down

**Found by** a model's reading.

**Symptom** One node is down, and a write on another meets 64 KiB of zeros in a table. The partition does not accept it.

**Cause** The parity repairs up to 16 KiB.

**Fix** Open: no fix is possible. [One disk has lost data and one is absent](../replication-limits.md#outages-that-stay), so the third may lack an acknowledged write. More parity only moves the limit.

**Test** The script, an expected failure. Its control damages 4 KiB.
