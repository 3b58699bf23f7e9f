# How does a busy organization use all its replicas?

## Problem

On 100 machines at half of the load, the busiest node of dabfccc8 had 2.6 times the mean search time, and the query p99 was 656 ms. All routers preferred one replica for an organization.
They left it only at 1.5 times another's cost, all at once, by a load that a node averaged over its last 32 calls. That is 10 ms on a busy node, and a router calls a node only every 20 to 80 ms.

Small organizations had the opposite fault. A router compared a node's latency with the median of all organizations, so a node with expensive searches counted as slow, and three caches held the same blocks.

## Decision

| Question | Choice | Rejected |
| --- | --- | --- |
| Which organizations spread? | Nodes report the organization's load. It gets one more replica for each 1/32 of a node's cores, summed over its replicas, so spreading does not end itself. | A router's own count: it does not know how many routers there are. A flag with hysteresis: it needs state, and 15 replicas for a load that fits on two. |
| How is a node compared? | By its round trips without the time in its handler, and by its load in wall time, which includes stolen time. | Latency: it depends on the work. |
| What finds a replica that lags? | The share of this partition's reads that a hedge or a fresher reply took from it | The time in its barriers: a punctual replica also waits there for two stalling ones. |
| Which replica gets a search? | A random one, weighted by the inverse fourth power of the cost | The cheapest: stale reports make the routers herd. By a hash of the user: one busy user would then move as a whole. Not measured. |
| When does a small organization move? | A weighted rendezvous hash, with equal weights up to twice the lowest cost | A threshold: all organizations of a node would leave together. |
| A new reader | At most 1/16 of the reads, plus twice its part of the organization's load | A timer: it needs state, and would not slow other moves of the herd. |

## Simulation

`simulated_cluster_test.go` runs 100 real dispatchers on a fake clock. Its nodes have 10 slots on 4 free cores, stalls, barriers and the real load meter. **All figures in this section are simulated,** one run for each cell.

### The first version herded

It reported a mean of the running and waiting searches over 500 ms. A queue integrates the excess rate, and the mean adds a second delay, so the shares of three equal nodes swung between 10 and 66%.
Cells are the p50 and p99 in ms, for one organization whose searches take 4 ms. These runs had 4 slots.

| Reported load; exponent of the weights | 3 nodes at 80% | At 92% | One becomes 3 times slower | 6 unequal nodes |
| --- | --- | --- | --- | --- |
| None: equal shares | 7; 35 | 14; 55 | 36; 253 | 30; 510, with refusals |
| Mean of 500 ms, with the queue; 4 | 35; 215 | 138; 455 | 13; 190 | 30; 133 |
| The same; 1 | 8; 50 | 16; 72 | 11; 108 | 16; 95 |
| Mean of 20 ms; 4 | 8; 41 | 18; 66 | 10; 89 | 17; 102 |
| Mean of 2 s; 4 | 7; 42 | 38; 148 | 10; 123 | 17; 99 |
| **Mean of 1 s of at most 10 searches, plus 5% of their present number; 4** | 7; 34 | 15; 54 | 11; 80 | 16; 91 |

The product counts the slots that are held, plus 1/16 of the present number. With 10 slots, it has 7; 39, 15; 59, 12; 80 and 15; 91. The earlier choice has 31; 101, 72; 178, 41; 187 and 26; 139.

### 99 noisy machines

    go test ./internal/cluster/dispatch -v -run SimulateLarge -large-query-rate 30000 -large-reader-load 0.6 -large-seed 1

The largest of 2,000 organizations has 12% of the queries and 8 partitions. Pairs are two seeds, before the changes under "Stalls". *Affinity* is the share of a small organization's queries that its most used replica answers.

| Queries a second; readers | Choice | p99, ms | Largest organization | Busiest over mean | Affinity | Probes for each read |
| --- | --- | --- | --- | --- | --- | --- |
| 30,000; none | Before | 134; 312, 3.5% refused | 196; 432 | 4.2; 3.9 | 0.63 | 0.18; 0.24 |
| | Now | 83; **801**, 2.9% refused | 125; 866 | 4.3; 4.0 | 0.96 | 0.03; 0.04 |
| 30,000; one for each 0.6 cores | Before | 55; 63 | 65; 73 | 2.0; 2.2 | 0.65 | 0.16; 0.18 |
| | Now | 57; 64 | 66; 74 | **1.4; 1.4** | 0.97 | 0.04; 0.04 |
| 60,000; one for each 0.9 cores | Before | 92; 94 | 111; 112 | 1.5; 1.6 | 0.53 | 0.16; 0.17 |
| | Now | 68; 75 | 77; 87 | 1.3; 1.4 | 0.95 | 0.03; 0.03 |

**Spreading does not replace readers.** Without them, all three replicas saturate. The 801 ms are probably searches that waited 250 ms for a slot on each of them, which fewer hedges leave the budget for.

## Stalls

On six real machines with 1.4 to 2.4 stolen cores, the p99 was 170 to 190 ms at any load. It consisted of round trips, and only 2% of the calls were hedged.

| Change, simulated | Result | Kept |
| --- | --- | --- |
| The client measures each router with every search, by `Server-Timing` | With 100 routers, the p99 fell from 93 and 88 to 86 and 83 ms, and by 0 to 3 ms if the client's own machine stalls. The busiest router has 2.6 times the mean, not 1.7. | Yes. It also replaced the separate detector of stalls. |
| 3% of the reads may lose a hedge, with twice the budget | p99 of 87 and 76 ms, from 92 and 83. It costs 6% more search time, and 3 points of affinity. | With 4%, only for answers of noisy nodes that have idle cores and do not page |
| The delay also falls with each hedge that wins | The same gain at the same cost. At twice that step, the budget ran out, and the largest organization's p99 rose. | No |
| A hedge at 1.5 times the median for a replica with twice another's round trip | One of three replicas stalls for two thirds of the time: the p99.9 fell from 51 and 39 to 31 and 28 ms. | Yes |
| A high delay falls half as fast as it rises | That replica gets 1% of the reads, not 3%. | Yes |
| The square of the delay in the cost | 0.4% with that, but beside two such replicas the third saturates: a median of 102 ms, not 48. It was 254 before, with refusals. | No |
| Subtracting the shortest delay, which includes the router's own stalls | 1% of the p99 | No |

Two estimators failed in unit tests. The time until a hedge won, as a sample, hid a stall, since it is at most the hedge delay. So a hedge sends a probe.
Equal weights for all samples hid it too: one probe stands for all reads of a stall. So a sample's weight is the time since the last one.

## The queue beside an idle core

[Spare processors](search-scheduling.md) have replaced the rule of this section.

A node with 8 cores let one organization hold 6 slots, to leave a thread for the network poller. A slot is held in wall time, also while its thread waits in the kernel's run queue.
The busiest node held an estimated 6.7 slots for 2.5 cores of searching. At the full load a partition of the largest organization needed about 7 cores, on one node, and each of its queries needs every partition. So it alone was refused.
Why the guest's kernel left a core idle beside waiting threads is not known.

An organization may now hold all slots but one. A slice beyond three quarters of the threads first waits for a poll of the network, which Go makes once a thread has nothing else to run. At first a slice also counted as beyond that share beside others that were waiting for a poll, so under a queue all of them waited.

## Real processes

On a quiet machine of 32 cores, with three alternating runs and no violation. Cells are query p99s in ms.

| Run | Before | After |
| --- | --- | --- |
| `uneven` with 400,000 documents, worst 10 s; the spreading and the scheduler, before the changes under "Stalls" | 92; 35; 38 | 40; 39; 42 |
| Its largest organization | 122; 47; 59 | **64; 68; 72** |
| `hot` with 500,000 documents: dabfccc8, and efc6a840, which also has fewer rounds | 230; 152; 236 | 98; **254**; 95 |
| Its busiest node over the mean | 2.7; 2.8; 2.7 | 2.5 each time. Both partitions were on the same three nodes, and no reader arrived within the 23 s. |

`uneven` was not run again after the changes that its largest organization prompted. `overload_outlasts_brief_pause` passed twice of two, as did dabfccc8.

### Overload: two open questions

| `bench overload`, 4 cores, floods of 10 s; six runs with the new scheduler, and none without | Result |
| --- | --- |
| `expensive_queries`; `four_searchers` | Other organizations had a p99 of 65 to 71 and 59 to 88 ms, and nothing was degraded. |
| `queries`; `mixed` | **The revocation p99 exceeded 1 s in 4 and in 5 of the runs,** with up to 2.6 s. |

On two cores of a busy machine, `queries` gave revocations a p99 of 0.9, 1.0 and 0.7 s with dabfccc8, and **1.5, 2.7** and 0.5 s with b87585bc. Queries and edits were as late, so the wait is probably in the router or the generator.
Those runs neither show nor exclude a regression. 
**Three alternating runs on a quiet machine showed a regression,** [which was in the router](overload-goodput.md#reading-before-refusing). The command was `bench overload --profile small --cores 4 --scenarios queries,mixed --duration 10s --warm-up 2s --serve 3s`.

| Revocation p99, s | dabfccc8 | 92ff0ff4 |
| --- | --- | --- |
| `queries` | 0.50; 0.58; 0.56 | **1.16; 1.04; 1.39** |
| `mixed` | 7.9; 3.3; 1.0 | 2.0; 1.9; 2.7 |

The scheduler was the first guess. With four clusters side by side, two runs each gave 0.4 and 0.7 s unchanged, 2.6 and 0.6 with the old share of slots, 0.5 and 1.8 with the old slot wait, and 1.5 and 1.4 with both.
That is noise, and restoring them fixes nothing. The routers' earlier hedges and the client's choice of routers were not tried.

`hot` with `--documents 400000 --traffic-cores 72` overloads three nodes of two cores. In six runs, **1.5 to 29% of all requests were stale,** and some broke the guard on the visibility of edits. No run with the old scheduler had that load.
The inferred cause is that searches on both cores starve the indexing workers, which have a low priority. So no slice starts beyond three quarters within 1 s of a stale view. That was a wrong guess, and the rule is gone: [edits counted as a bulk load](degraded-requests.md).

## 100 machines

ad09bc03 missed the target: at half of the load, the p99 was 315 ms and the busiest node had 3.3 times the mean.

- **The saturated copysets had no reader yet.** A reader took its share within 12 s, the interval that I examined. A voter with 3.4 stolen cores served 561 searches a second, and a fast one 2,812.
- **The clients did not herd.** The median router used 0.34 cores, the busiest 0.42, and those on slow machines 0.1.
- **Slices beyond three quarters gained almost nothing.** A saturated node used 5.1 cores, and its threads waited 2.4 s a second in the kernel's run queue. That is nearly all of its 8 threads, so none was idle to poll, although a core was.
  A `GOMAXPROCS` above the number of cores may use that core, for an estimated 12 to 20% more searches. It was not tried.
- **A search went to the end of its organization's queue after each slice,** and the slowest 1% waited 580 ms. It now keeps its position for 20 ms, and the first wait may take 500 ms in place of 250.
  With simulated bursts, the p99 fell from 259 to 117 ms, and the median rose from 21 to 43. In an overloaded `hot`, the queue of the slowest 1% went from 162, 170 and 77 ms to 97, 121 and 103, and the p99s were too noisy to compare.

## Hedges

One function now decides on the hedges of a silent read. **One budget for all of them failed:** without a refill by time, a read behind a replica that answers only probes got no hedge, and failed
(`TestOverdueReplyIsUsedOnlyIfNoReplicaHasLessLag`). With that refill, 300 routers would add 600 early hedges a second to an overload. So a hedge after 700 ms still takes a token of the other budget.

The detector of congestion stays too. It describes the cluster and not a node, and [ended the lasting overloads](bugs/overload_outlasts_brief_pause.md). A stale and an overdue reply now share one state, `heldReply`.

### With paragraphs and stalls of single cores

The simulation now has searches of 0.5 and 0.7 ms, 2% of them 25 times as long. `-large-late-share 0.03` also delays 3% of the messages by 20 ms plus an exponential 70, which gives a round trip the p99 of a build.
It still has barriers, and no client. **No change of the routers' rules was worth its cost.** Cells are simulated p99s in ms, of all queries and of the largest organization's, with one pair for each seed.

| Change | Queries a second | Before | After |
| --- | --- | --- | --- |
| Early hedges during congestion too | 30,000 | 65, 82 | 65, 79 |
| And to any replica, without a budget | | | 63, 78 |
| And 7% may lose, in place of 4% | | | 60, 75, for 2% more calls |
| A hedge at 1.5 times the time by which half of a round's partitions have answered | 30,000 | 64, 78; 75, 92 | 61, 76; **79, 105,** for 4% more calls |
| 16 times the square of the utilization added to the cost's factor | 50,000 | 65, 82; 72, 88; 65, 83 | 65, 83; 71, 87; 64, 80 |
| The square root of the delay in the cost | | | 65, 82; 70, 89; 63, 80 |

The two budgets and the detector of congestion refused under 0.1% of the hedges there, so merging them would gain no latency. It would still need the overloads of 100 routers to be measured again, in which half of the present delay failed.

## The call path

It was not changed. In the profiles at the full load, no function that encodes or clones a message reaches 1.7% of a node. Writes to sockets take 3% of a node and 11% of a router, or 0.15 cores of a machine together.
The kernel and the tunnel took 0.7 cores at an eighth of the load, and 1.0 at all of it. So only fewer messages gain much.
