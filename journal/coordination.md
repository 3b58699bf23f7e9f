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
6 times for each doubling. Twice is the least possible on fixed cores. The controller alone is near linear (below), so the rest is
on the nodes: see [below](#why-the-gate-grew-faster-than-the-cluster).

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
maps can share a version. A round of moves after a 1,000-node cluster has grown by a tenth is 18 KB, against a map of 1.1 MB. A process
indexes the whole map again only if nodes or placements have changed.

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

### The limit of partitions

Ten times the full size needs about 70,000 partitions, and the limit was 16,384. Nothing depended on that value, so I measured 1,000
simulated nodes with more. With 131,072 on four cores of a shared machine, the gate took 4.7 s, close to the 5 s for which a round is
valid. The limit is now 100,000. There, on 8 idle vCPUs, the gate takes 1.5 s (5.8 s of CPU), a rollback 1.3 s (3.8) and a placement round
1.3 s (3.6), against 0.26, 0.18 and 0.24 s with 16,000: linear. No real cluster of that size has run. Its surveys would be 76 times further
apart than a small cluster's, so it would make 8 splits in 76 s, and `GET /v1/cluster` would return tens of megabytes.

## Why the gate grew faster than the cluster

My guess was lost batching, and the profile seemed to agree: it was flat, and mostly system calls and scheduling. Counting Raft messages by
type showed something else. A record in every partition needs ten messages each: an append, its answer, the commit index, the heartbeat that
quiesces, and its answer, for two followers. With 25 nodes that is what was sent. With 100, the burst saturates the six cores for half a second,
and every timeout below that duration added work, which lengthened the burst.

Each row adds one change to the one above, with 100 nodes and 2,000 partitions. Cells are ranges over three gates and three rollbacks in one run.

| Change | Messages, of 20,000 needed | Gate | Rollback |
| --- | --- | --- | --- |
| None | 66,000 to 170,000 | 2.3 to 5.1 s | 1.4 to 1.7 s |
| A node yields its leaderships only after a second of summed delay. Each call had caused 200 to 900 transfers, the control group's among them. | 44,000 to 56,000 | 0.91 to 1.13 s | 1.2 to 1.5 s |
| An unanswered heartbeat is repeated after 300 ms, not 100, and a follower suspects its leader after 600 ms, not 200 and 400 | 36,000 to 44,000 | 0.73 to 0.97 s | 1.0 to 1.6 s |
| A batch's timeout on the node grows with the number of partitions, so no append is repeated | 35,000 to 42,000 | 0.66 to 0.91 s | 0.95 to 1.2 s |
| A group that has just woken sends no heartbeat for 300 ms, a repeated acknowledgement is dropped for 200 ms, and maps share their indexes | 23,000 to 27,000 | 0.59 to 0.90 s | 0.67 to 0.75 s |
| An append that only has the commit index does not wake a follower; measured together with the links that replaced gRPC streams | 21,000 | 0.44 to 0.79 s | 0.58 to 0.64 s |

The last was a race: the heartbeat that quiesces a follower overtook the commit index, which is on the other connection. The follower woke again,
heard nothing, and suspected its leader's node. I first blamed the latency, and let appends count as contact with the leader, which changed nothing.

The price is that a paused leader's idle groups wake 200 ms later, and that a throttled node keeps its leaderships for about a second longer. I did not
repeat the benchmark of a throttled node.

Two more things were quadratic. Every node wrote the whole map for each version, 3, 8 and 27 MB for a rollback on 25, 50 and 100 nodes; it now
writes a delta. And with 3 s for a TLS handshake, 100 nodes on three cores repeated their handshakes without end, and `init` never finished.

Three runs of `bench coordination --serve 10s` each, as ranges of their medians. "Before" alternated with a version that had everything but the map's
delta, whose figures were similar except for the bytes; "after" ran next on the same machine. It includes the links and the timer slack of
the same period, so the table above is the evidence for each change. CPU time and writes are those above the idle rate, until a second after the call.

| Nodes | Version | Idle cores | Idle KB/s | Gate, ms | Its CPU, s | Rollback, ms | Its CPU, s | Its writes, thousands | Its MB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 25 | before | 0.40–0.48 | 188–191 | 62–83 | 0.51–0.77 | 81–114 | 0.67–0.77 | 3.1–3.4 | 3.0 |
| | after | 0.38–0.40 | 185–186 | 55–64 | 0.38–0.39 | 64–73 | 0.39–0.44 | 3.6 | 2.6–2.9 |
| 50 | before | 0.71–0.92 | 321–323 | 242–359 | 1.3–1.7 | 297–397 | 1.8–2.2 | 12–13 | 8.2–8.3 |
| | after | 0.56–0.85 | 302–305 | 154–180 | 0.58–0.88 | 158–188 | 1.0–1.2 | 12 | 5.6–5.8 |
| 100 | before | 1.26–1.70 | 439–457 | 773–1,130 | 4.6–6.3 | 1,190–1,400 | 7.1–8.5 | 51–60 | 42–43 |
| | after | 1.17–1.38 | 433–437 | 440–482 | 1.9–2.0 | 392–525 | 2.1–2.4 | 20–21 | 11.3–11.5 |

Four times the nodes now cost five times the CPU instead of 9 to 12, and seven to eight times the wall time instead of 12 to 13. That is still above linear.

What remains is the batching. A partition costs 6.5 system calls with 25 nodes and 10 with 100, one for each message, which is the upper bound. With 25
nodes, the call also returns before the heartbeats are sent. Giving each node fewer distinct peers at `init` would restore the batching, but splits and moves
undo that, so it would mainly improve this benchmark. Idle cost is timers and keepalives, and is less than linear. 200 nodes on six cores do not finish
`init` in two minutes; I did not find out why.

## Health includes the indexes

`cluster --check` passed as soon as a replaced node's replicas voted, since the status asked only Raft. It now also surveys the generations, and a replica that
lacks a ready one is `indexing`. Lag does not count: it rises under any bulk load, and the gate waits for it. The planner still asks only Raft, so that an
indexing leader holds back no repair. The second call makes the status of 100 nodes take 116 to 161 ms instead of 50 to 75.
