# Hot nodes on one machine

## Problem

[On 100 machines](full-size-dabfccc8.md), all routers preferred the same replica, and the busiest node had 3.5 times the mean. No profile for one machine showed that. `uneven` has its largest
organization in 8 partitions on 12 nodes, so every node gets some of it.

## Search for a setting

dabfccc8 on 12 pairs of a node and a router with 2 cores each, 750,000 documents, a round trip of 2 ms, and the largest organization in 2 partitions. One run for each row, on an otherwise idle AMD EPYC guest.
Cells have the busiest node's time in searches over the mean, its idle cores, and the query p99.

| Organizations | Live load of 24 cores | Of 36 cores |
| --- | --- | --- |
| 20 | 3.0; 1.1; 35 ms | 3.1; 0.7; 65 ms |
| 8 | 3.3; 1.0; 51 ms | 2.8; 0.6; 99 ms |
| 4 | 2.0; 0.8; 76 ms | 1.8; 0.6; 223 ms |

I expected the ordinary live load to saturate the hot node. It does not, because a search of 100,000 documents costs 0.65 ms here. With 4 organizations, several split by themselves and every node is busy, so that
setting fails for another reason. `hot` therefore has 20 organizations and the load of 60 cores.

## dabfccc8 fails on it

`bench script --profile hot --documents 500000`, with 8 s at half of the profile's load and 15 s at all of it. Three runs on the idle guest, with new seeds and no violation.

| | Half of the load | All of it |
| --- | --- | --- |
| Busiest node's time in searches over the mean | 2.5; 2.9; 2.8 | 2.7; 2.8; 2.7 |
| Query p99, ms | 42; 50; 86 | **230; 152; 236** |
| The same for the largest organization | | **311; 182; 300** |

Both partitions of the largest organization were on the same three nodes. So spreading over replicas alone leaves the ratio near 2.5, and the profile tests readers too.
