# Searches with large pages doubled a node's memory, and ended in 503

**Found by** an independent model-run test of overload.

**Symptom** 100 clients that requested pages of 54 MB took nodes past 2 GiB. Most requests got 503.

**Cause** Only one page was bounded. The 503s had a second cause: a router answered 429 only if all replicas refused within one round. Hedges overlap
slow refusals, so it began new rounds until its timeout.

**Fix** Pages, cached ones too, count toward the node's [budget for replies](document_reads_out_of_memory.md). A router remembers refusals across
rounds. The case now peaks at 760 MiB, with only 200 and 429.

**Test** `replica.TestUnwrittenRepliesBoundFurtherOnes`, `dispatch.TestSlowRefusalsOfAllReplicasAreOverloaded`.

**Cost** A node builds one page of the largest size at a time for an organization.

**Failed attempts** The budget alone bounded the memory, but 32 of 1,163 requests still got 503.
