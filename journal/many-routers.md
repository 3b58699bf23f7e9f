# Hundreds of routers

## Problem

`wide` has 24 nodes and 300 routers, so 7,200 pairs. At its live load a router gets 9 requests a second, and anything periodic can cost as much as those.

## What grew with the cluster

| Work | Grew with | Now |
| --- | --- | --- |
| Offering the map to seeds | 6 calls a second for each router: 1,800, as many as the queries | A router asks a seed again after a failed poll or a minute, and one seed a second after a new map. |
| A slow renewal of a router's token lease | Routers × partitions × replicas. One router had 309 such calls running. | At most 8 partitions, on different nodes, and first the one that answered last |
| Requests that wait for that lease | 20 wake-ups a second each: 8% of the cluster's CPU time in overload | One at the end of each renewal |
| Probes and leader lookups | A further connection, and so a TLS handshake, for each pair. Handshakes were 14% of the CPU time in overload. | They use the link of the requests, and failed probes back off to 1 s. |
| Polls of a generation | Clients × nodes | Concurrent polls share one survey. |
| Splits in one round | Nothing: 8, even on 1,000 nodes | A quarter of the nodes, and at least 8 |

The lease's bound had a price, [until renewals left failed nodes](bugs/lease_renewal_misses_live_partition.md). A router that reached only one of 33 copysets found it with a chance of about a quarter in each attempt of 3 s.

## Overload that outlasts its cause

`bench rebuild --profile wide --cores 12`, with fewer documents, on a virtual machine whose host took up to half of those cores at times. One run each.

| Version; documents | Outcome |
| --- | --- |
| With the first and the last two changes; 1.5 million | It collapsed as the traffic began. Routers took 10 of the 12 cores, with about 72,000 connections, until the run was stopped. |
| With the lease's bound too; 400,000 | Query p99 was mostly 11 to 30 ms, and 751 ms as the build began. It collapsed at the rollback, and had not recovered 140 s later. |
| All changes, and one handshake at a time to check stalled links; 400,000; 9 cores | It finished with no violation or failed request, and recovered within seconds of a p99 of 3.9 s in the build. **The latency guards broke:** the worst window's p99 was 3.2 s, and 0.31% of the requests were stale or refused. The rollback reached all routers in 1.01 s. |

In the last run, the live load took 5.6 of the 9 cores, and the host up to 3.5. The first two histories were not checked. My wrong guess was that the lease was the only cause, since it led the first profile. The second profile was flat: handshakes, timers and refusals.
On one machine, 300 runnable routers also take the cores of the 24 nodes that they wait for, which separate machines would not allow.

The gain of each change by itself was not measured. One pair of runs of `bench costs` with 75 routers and 12 nodes had the first change together with [copysets](copysets.md):
the reads and writes for a query fell from 73 to 52, and the routers' cores for the live load from 1.2 to 0.8.

### The start of a build

Later runs had all 40,000 organizations, on 12 cores of which the live load takes 7. Other work ran on the machine's remaining cores. One run each; the last two were stopped after a profile.

| Offers of the map; documents | Worst query p99 of 2 s | Outcome |
| --- | --- | --- |
| To all nodes after a timeout, and to five seeds a second; 1.5 million | 3.0 s | It recovered after 7 s, with no violation. |
| To all nodes only after a failed poll, and to one seed a second; 1.5 million | Over 13 s | **It had not recovered after 200 s.** Routers took 9 cores, and 93% of the requests failed. No answer was wrong. |
| The same; 500,000 | 0.4 s | It recovered. |
| The same; 2 million | 3.0 s | It was recovering after 7 s. |

So fewer offers showed no gain. That run has no profile, and [the cause was found later](extra-calls.md). At the start of a build, the nodes scan their stores and plan their units at the priority of requests, which fills the cores.
Routers then add leader lookups and probes. Those are bounded for each group and each node, which is no bound for a router with a few requests a second.

## The controller with 1,000 nodes

`go test ./internal/node/control -run '^$' -bench 'Controller/nodes=1000' -benchtime 3x`, on 8 cores that the simulated nodes share:

| Partitions | Gate | Rollback | Placement round |
| --- | --- | --- | --- |
| 16,000 | 0.35 s | 0.22 s | 0.30 s |
| 100,000 | 1.65 s | 1.19 s | 1.72 s |

## What remains

- A router whose polls of the map fail offers its map to every node, once a second.
- Each pair can have three connections: for requests, for bulk writes and for the map.
- An idle router wakes 10 times a second to choose its number of processors.
- `wide` has not run at 50 million documents since [0.1.0](wide-profile.md).
