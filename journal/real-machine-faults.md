# Faults on separate machines

## Problem

The chaos runner simulates power loss and partitions inside the processes. That cannot show a missing `fsync` on a real filesystem,
or what TCP does when packets vanish. The checker also needs to know when stale answers are excused, and here it does not inject the faults.

## Design

| Option | Verdict |
| --- | --- |
| Excuse the whole run | Rejected: the 5 s visibility rule would never be checked. |
| Excuse whatever period the cluster reports as unhealthy | Rejected: the system under test would write its own excuse. |
| A schedule that the injector and `bench faults` both follow | Chosen. The run prints the unhealthy periods beside it, as evidence that each fault took effect. |

## Runs

Five virtual machines of 2 cores (AMD EPYC), each with a node and a router, and a separate client; 23 partitions, 30,000 documents,
and `benchmarks/cluster/five_machines.schedule`. A power loss drops unsynced writes and the volatile mark. The network is tunnelled
and uses the machines' cores. Every write is probed, which put query p99 at 352 and 191 ms before any fault, so these are not
latency figures. The second run came after the work in `overload.md`, at half the load.

| | First run | Second run |
| --- | --- | --- |
| Scheduled requests | 311,756 | 214,731 |
| Violations; rules exercised | **0**; 12 of 12 | **0**; 12 of 12 |
| Checks for lost writes; for leaks | 506,091; 1,432,839 | 380,620; 1,035,203 |
| Power loss of one machine during the build: build time | 31.6 s | 7.8 s |
| Power loss of all: first healthy status after the restart | about 4 s | about 2 s |
| Rollback with one machine cut off for 15 s | 8.7 s, during the partition | 14.1 s, just after it |
| Rollback with two cut off from three for 20 s | 19.4 s, after it | 18.0 s, after it |
| Rollback with a machine destroyed | 7.1 s | 1.0 s |
| Replacement with an empty disk | Rejoined by itself; both generations passed the gate | The same |

## What the figures hide

- **Slow rollbacks were the client's choice of router.** The workload picks a router for each attempt without regard to earlier
  failures. In the second run both attempts of the first partition went to the router of the machine that was cut off, and the first
  took its 7.5 s to answer 503. In the second partition, two attempts went to routers on the side without the control majority. A
  client that avoids a failed router would do better; I did not measure one.
- **The first run's health sampler hung** on a connection to the destroyed machine, and reported an outage of 3 s for one of over
  40 s. It now has a timeout.
- **In the second run the replacement was started late,** by my mistake: 172 s after the loss and 97 s after the scheduled fault had
  ended. So its catch-up had no excuse for stale answers, and needed none.
- **Routers that are cut off now refuse more and time out less.** With two machines cut off, the first run had 634 refusals and
  8,909 failures, and the second 3,273 and 0. The loads differ, so this is not a controlled comparison.
