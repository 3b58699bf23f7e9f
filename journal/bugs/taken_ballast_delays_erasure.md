# An erasure misses its bound if another program takes the freed ballast

**Found by** a model's reading.

**Symptom** Another program keeps using all free space of a node's disk. An erased organization is still in that node's files after a minute.

**Cause** [A node cannot reserve space against other programs once it has to write](../replication-limits.md#outages-that-stay).

**Fix** Open: not reached.

**Test** The script, an expected failure. In its control, the program fills the disk only once.
