# Slow machines on one machine

## Problem

On 24 machines, a few lost half of their cores to their hosts, and 28% of a47f7d4's queries took over 150 ms. Such a run costs about 50 core-hours, and nobody
chooses which machines are slow. Work on the tail needs a cheap and repeatable version of it, which also runs released binaries.

## Options

| For | Option | Result |
| --- | --- | --- |
| The round trip | `netem` in a network namespace | Tried. The test machine's kernel has no `netem`. |
| | The link delays of the build tag `faults` | Not tried: a released binary does not have them. |
| | A TCP proxy before each process, which nodes advertise | Chosen. It needs no privileges. It waits on a timerfd, because Go's poller waits in whole milliseconds. |
| Stalls | A cgroup quota | Not tried. It needs root, and a node reads its quota and adapts, which it cannot do for stolen time. |
| | `SIGSTOP` to the process groups of a node and its router | Chosen. The group includes the build workers. Each run time follows from the measured stalls, so the share was 33.3% even at a load average over 100. |

In each of three full runs without stalls, the proxies held data for a median of 1.1 ms and a p99 of 1.9 ms each way. With them the load generator used 5.2 to 5.4 of its 8 cores during
the rebuild. On a busy machine that p99 was 15 and 49 ms, so the output prints it: such a run measures the machine.

The model differs from real machines in three ways. The kernel and the disk continue during a stall. All pairs share one disk. A router's calls to its own node are delayed too.

## a47f7d4

The benchmark of 9da1e13 ran the binary of a47f7d4 on an otherwise idle AMD EPYC guest with 32 cores, alternately with and without stalls, each time with a new seed.

| Three runs | `--no-stalls` | With stalls |
| --- | --- | --- |
| Outcome | Every guard held | **A replica was still unhealthy 60 s after the cutover,** in all three |
| Queries over 150 ms | 22; 2; 0 of about 162,000 | 3.5%; 4.3%; 3.4% of about 350,000 |
| Stale; refused or failed | 0; 0 | 6, 8 and 5; 0 |
| Query p99 in the warm-up, ms | 45; 45; 46 | Not reported |
| Query p99 in the worst window, ms | 91; 78; 73 | Not reported |
| The same for the largest organization | 144; 113; 90 | Not reported |
| Create to cutover, s | 9.0; 7.3; 8.7 | 115 to 125, estimated from the number of queries |
| Violations | 0 | Not checked |

So a47f7d4 fails on `uneven`, and the slow machines are the cause. It also misses the target of 50 ms without them.

The runs with stalls have no percentiles and no checked answers because of a wrong guess: the benchmark treated an unhealthy replica as a failure of the run itself, and a rehearsal with
10,000 documents had none. Now the run continues, has no rate, and names the replicas' states.
