# Coordination that scales

## Problem

Every partition's leader sent heartbeats every 100 ms, every map change went whole to every process, and the controller made one call for
each replica. On six cores, 25 idle nodes with 500 partitions used 2.9 cores and 50 nodes used 5.5. With 100 nodes and 2,000 partitions,
`init` did not finish in two minutes.

Unless noted, figures are from `genswitch bench coordination` on otherwise idle virtual machines with 8 AMD EPYC vCPUs, of which all nodes
and routers share 6. Each is one run; times are medians of five calls. A wake-up is costly on these machines.

## Idle groups

| Option | Outcome |
| --- | --- |
| Heartbeats batched for each pair of nodes | What existed. With replicas spread over 100 nodes, a pair shares about one group, so there is nothing to batch. |
| One liveness heartbeat for each pair | Not built. A node has about 40 peers, and noticing a failure in a second needs several heartbeats a second: nearly the same number of messages. |
| No liveness traffic; check when someone asks | Chosen. |

A quiescent replica gets no ticks, so all its timeouts freeze. Raft's safety does not depend on ticks, and a read barrier is still a round
of heartbeats with no lease. A failure is noticed from a broken stream (at once after a crash, and through gRPC's keepalive within 15 s
otherwise), a write or a leader lookup that reaches a follower, or a barrier that is unanswered for 200 ms. A follower that suspects its
leader tells the other voters, since they would ignore its campaign until their own timeouts had run. After 400 ms it also wakes the node's
other groups with that leader. The control group never quiesces.

The price is up to 200 ms more before the election of a partition that nobody was using.

Wrong guess: a group stayed awake for 400 ms after a write. So a record in every partition was followed by five rounds of heartbeats in
each, and with 100 nodes the gate took 1.26 s and a rollback 1.49 s (1.54 and 1.89 s in another run). Quiescing at the next heartbeat gave
0.79 and 1.14 s (1.02 and 1.65 s). The same change raised the delay before other groups are woken from 200 to 400 ms; the two were not measured apart.

With groups quiet, a trace of an idle node showed the store's writeback timer at 50 wake-ups a second, more than all else together. It now
backs off. What remains each second is about 10 wake-ups of Pebble's compaction scheduler, 5 of the indexer, 6 or more keepalives, and the
controller's surveys.

## Results

| Nodes, partitions | Version | Idle cores | Idle KB/s | MB a node | Gate | Rollback |
| --- | --- | --- | --- | --- | --- | --- |
| 25, 500 | before | 2.92 | 1,440 | 54 | 242 ms | 204 ms |
| | after | 0.52 | 197 | 29 | 71 ms | 89 ms |
| 50, 1,000 | before | 5.47 | 3,686 | 87 | 1.52 s | 1.19 s |
| | after | 0.75 | 320 | 38 | 259 ms | 273 ms |
| 100, 2,000 | before | does not start | | | | |
| | after | 1.67 | 508 | 51 | 789 ms | 1.14 s |
| | after, on another machine | 2.17 | 508 | 57 | 1.02 s | 1.65 s (slowest 3.43 s) |

Idle cost is 15 to 22 ms of CPU a second for each node, whatever the size. Gate and rollback times grow faster than the cluster here: 3 to
6 times for each doubling. Twice is the least possible on fixed cores. The controller alone is near linear (below), so the rest is probably
on the nodes: the more nodes, the fewer partitions a pair shares, and the less its messages are batched. That was not profiled.

Time until a request that needs a barrier and a record in every partition succeeds, after a signal to one idle node of 25. It includes the
slowest of that node's 20 elections:

| Version | No signal | SIGTERM | SIGKILL | SIGSTOP |
| --- | --- | --- | --- | --- |
| before | 0.39 s | 1.54 s | 1.57 s | 1.73 s |
| after, awake for 400 ms | 0.20 s | 0.28 s | 1.49 s | 1.73 s |
| after | 0.17 s | 0.28 s | 2.25 s | 1.86 s |

With 100 nodes on the same six cores the request takes 2.1 and 2.7 s with no signal, 2.9 and 5.9 s after SIGTERM, 3.3 and 6.7 s after
SIGKILL, and 5.4 and 4.2 s after SIGSTOP, in the two runs.

With 300 routers on 25 nodes, an idle router uses 0.5 ms of CPU a second and 18 MB, and the nodes together go from 0.52 to 0.59 cores. Each
node holds 96 MB instead of 29, after every router has reached every partition; connections close after two idle minutes, which the run does
not reach. A rollback takes 264 ms instead of 89, probably because all routers index each new map on the same six cores.

## The map as changes

The control log and the watchers carry a `MapDelta`. It is computed by comparing two maps, with reflection for the plain fields, so no rule
has to describe its own change and a new field needs no code. Each map has a random nonce, because after a forced recovery two different
maps can share a version. A round of moves after a 1,000-node cluster has grown by a tenth is 18 KB, against a map of 1.1 MB. Each process
still indexes the whole map again for every version.

## The controller

It makes one call to each node for the appends of a delivery or a gate, one for the verifications, and two for a placement survey. A
partition that a batch misses is retried alone. Intervals between surveys grow with the number of replicas.

`BenchmarkController` uses simulated nodes of 16 partitions, which are gRPC servers in the same process, on all 8 vCPUs. Cells are wall time
and CPU time in ms, with the simulated nodes' CPU time included:

| Nodes | Gate | Rollback | Placement round | CPU in an idle second |
| --- | --- | --- | --- | --- |
| 125 | 33, 166 | 21, 89 | 25, 117 | 94 |
| 250 | 69, 351 | 45, 174 | 64, 277 | 126 |
| 500 | 134, 648 | 85, 343 | 126, 515 | 128 |
| 1,000 | 302, 1,636 | 186, 811 | 254, 1,012 | 198 |

The first version was not linear. On a loaded machine, the gate's CPU time tripled from 500 to 1,000 nodes (541 to 1,630 ms), and afterward
it was 595 and 1,292 ms. Three causes, fixed together:

- A batch's timeout was fixed, so the controller's own delay expired it. Every append was then repeated alone, each with its own leader
  lookups, which were 12% of the profile. The timeout now grows with the number of partitions.
- The gate probed every node five times a second for its whole duration. It now probes a node once, and then only while that node verifies.
- Every acknowledgement listed all pending partitions.
