# Reads wait for an election if the leader stalls while one follower lags

**Found by** a model's reading.

**Symptom** The leader cannot reach one follower, and is paused under writes. A search takes 0.9 to 1.3 s.

**Cause** One follower lacks a committed entry. [No answer may omit it, or reflect it before a majority has applied it](../replication-limits.md#outages-that-stay), and only a leader sends it.

**Fix** Open: not reached.

**Test** The script, an expected failure. In its control, the leader reaches both followers.
