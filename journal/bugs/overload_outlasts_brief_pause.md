# An overload outlasted the pause that caused it

**Found by** an independent model-run test of overload. [Budgets for extra calls](../extra-calls.md) were the first fix, after which the script failed 3 of 5 runs.

**Symptom** With 100 routers and 12 nodes on two cores, about 40% of the requests failed after a pause of 5 s, until the load fell.

**Measurement** A build with counters, `perf`, and the CPU time of each process. Counts are sums for each second. The load was 450 requests a second, and 600 in the rows with an asterisk.

| | Before the pause | 10 to 30 s after it |
| --- | --- | --- |
| Cores of the routers | 0.50 | **1.2** |
| Cores of the nodes | 0.88 | **0.63 to 0.80** |
| Share of the routers' samples in Go's scheduler and `sysmon` | 35% | 39% |
| Timers of waiting reads* | About 100 | **6,700 to 9,500** |
| Timers of waiting writes; of suspected nodes* | About 0 | 1,100; 1,100 |
| Probes and lookups | 7 | 450 to 820 |
| Writes that found no leader | 0 | 180 to 230 |
| Offers of the map; handshakes | 0; 0 | 25 to 215; up to 7 |
| Messages between nodes | 3,100 | 6,200 to 8,400 |
| Ticks of groups, and their share without a leader* | About 1,500; 0% | 140 to 440; 5 to 17% |

**Cause** The budgets bounded calls, but not the timers that asked for them. A waiting read woke every 60 ms to find that it must not hedge, about 20 times in all. Each wake-up of an idle process costs a
timer, a context switch and cold caches, so the profile was flat. The kernel gives 100 mostly sleeping routers all that they ask for, and the nodes got less than their normal load needs.
Probes also timed out after 200 ms, so routers suspected almost every node. Elections were an effect: without transfers of leadership, the collapse was the same.

Experiments with one pause each, at 600 requests a second and 82 to 91% of the cores:

| Change | State 20 s after the pause |
| --- | --- |
| None | Collapsed in 2 of 2, also after 30 s |
| No transfers of leadership | Collapsed |
| At most 3 searches and edits in a congested router | 38% refused, but the queues had drained |
| No probes, and timers of 2 s, while congested | Recovered in 4 of 4. Two also had that limit, and it gained nothing. |
| Timers of 8 times the queueing delay | Still overloaded after 30 s in 4 of 4. It recovered in 2 of 2 at 77%. |
| **16 times, and the early hedge's polls double** | Recovered in 6 of 6, within 30 s |

**Fix** While the nodes are congested, no timer of a waiting call and no timeout of a probe is shorter than 16 times the median queueing delay, up to 2 s. A steadily slow network has no such delay.
Silent nodes give no round trips, so a read also doubles the interval in which it reconsiders its early hedge.

The first version broke `token_checks_take_hedge_tokens_on_slow_links` in 8 of 10 runs. One prompt round trip from before the network became slow kept the delay at 2 s, and that delay
stopped the probes that would have replaced it. Only round trips of the last 3 s count now. The overload then ended within 30 s in 6 of 6 runs again, at 78 to 86%.

**Rejected** An admission limit. It was not needed, and on a network with much jitter it would refuse requests for good.
Removing the token for retries of reads: `TestCongestedNodesWithoutLeaderGetFewRetries` then failed in 11 of 40 runs.

**Test** `dispatch.TestCallsThatWaitForCongestedNodesSeldomWake`, `TestCongestedNodeAnswersItsProbe`, `TestRoundTripFromBeforeASlowNetworkCausesNoDelay`, and the script.

**Cost** During congestion, each step of a failover takes up to 2 s. A hedge that is not admitted at first is reconsidered 4 times instead of 11.

**Limits** Revocations fail like other requests while the overload lasts. Routers still offer their map to all nodes while their polls fail, which caused most of the 100 handshakes a second during the pause.

`benchmarks/overload_recovery.py` ran once, with 150 routers and 12 nodes on six cores, at 61%. It had no violation, and the overload after the pause ended after 9 s. **Its verdict was a failure:**
there were single slow seconds in every phase, the baseline too, and a slowdown of 20 s in which the cluster got only 3.2 cores, probably because of compilers on them. That ended by itself.
