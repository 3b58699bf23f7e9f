# Dividing the largest organization among load generators

## Problem

In [the first run at full size](full-size-dabfccc8.md), each generator owned whole organizations. The largest holds 12% of the corpus, and its machine lost 3 to 6 cores to its host.
That machine set the time of the bulk load (204 of 253 s), the organization's p99, and the revocation p99 of the load, whose probe ran there too.

The checker's rules compare times: a query that *starts* after a revocation was *acknowledged* must not show the document. The machines' clocks differ by tens of milliseconds, which is more than a request takes.

## Options

| Option | What the check loses | Verdict |
| --- | --- | --- |
| Merge the histories by wall clock, with a tolerance | Every violation shorter than the tolerance, about 50 ms. A larger offset gives false violations. | No |
| The owner times each request, and a follower only relays it | A whole loaded round trip at each end (p50 3 to 7 ms, p99 35 to 97), and the owner still handles every request | No |
| Divide the documents, with their writes, among the generators | Nothing for probes, but every ordinary query concerns all generators' writes. All histories must be merged, and memberships have no natural owner. | Not needed |
| **Writes and probes stay with the owner. Ordinary queries are shared, and converted with proven bounds.** | About one *fastest* round trip, and only for the followers' ordinary queries | Chosen |

Writes and their probes are an estimated 40% of a generator's work, so the owner keeps about 5% of the total, against a fair share of 8 to 10%. The probes are what tests the instant after an acknowledgement,
and they stay on the writer's clock. Comparisons with the reference stay there too.

The leader asks each follower for its queries and its clock 50 times a second. A reading lies between the request and the reply, whatever the network does. Intersecting these intervals, with 0.1% for drift,
leaves the fastest recent round trip. A query's start gets the least offset and its end the greatest, so the recorded interval contains the real one and the checker needs no change.

| Measurement | Result |
| --- | --- |
| Growth of an interval, 3 generators on loopback and 4 busy cores | p50 0.3 ms, at most 0.6 |
| The same on separate machines, whose plain round trip had a median of 4 to 13 ms | p50 1.7 ms, p99 3.6, at most 4.3 |
| The same at full size, with stalling generators | p50 2.4 ms, p99 15, at most 30 |
| The same in a simulation with one-way delays of 0.2 ms plus an exponential 3 ms | p50 under 2 ms |
| Planted defects that only the followers' queries could show: ignored removal of a member, older version applied, forgotten tombstone, ignored filter | All four found, and none without a defect (`TestQueriesOfFollowersShowDefectsInTheLargestOrganization`) |

**A wrong guess:** I first converted each query with the reading that came with it. The simulation suspended a follower for 5 s while a request was in flight. That reading's interval was 5 s wide and so
consistent with the old offset, and a query that had ended after the suspension was dated too early. Queries now wait for one more reading, which shows the step.

## The bulk load

No rule depends on the order of the load's writes, because nothing else touches a document until the load has ended. So the leader hands out ranges of documents to whichever follower has a free request, and afterwards
tells each owner which of its ranges were acknowledged. The sender's history has every attempt with another result than `applied`. The leader sends no documents, which leaves its machine to the probe of revocations.

There is one queue for each owner's organizations. With a single shuffled queue, 28% of the requests would include the largest organization, and all would pile up behind it until its partitions had split (not run).

Since the owners learn exact ranges, a load can also end early and the run go on. One try at full size is too expensive to lose to a slow load.

At full size (ad09bc03, 13 generators), the load took 178 s and not 253, and its revocations had a p99 of 239 ms and not 9,470. Nodes had become cheaper too, so the gains are not this change's alone.

## Dividing was not enough

I expected even shares to remove the generators from the figures. In that run they were the bottleneck in 29 of 33 windows, also at a quarter of the load, with delays of up to 3 s. A slow generator now delayed a thirteenth of *all* queries.

| Suspect | Evidence |
| --- | --- |
| A large heap, or first touches of memory | No: a follower had 0.3 to 0.8 GB under traffic. |
| A lock, or the history | Not needed as an explanation: the monitor, a separate process, stalled too. |
| **Stolen cores** | Every window had a generator that had lost 3.8 to 5.5 of its 8 cores, even with 1.0 busy. Delays over 500 ms came with at least 5.2. |

| Stolen cores of a follower, in 2 s at half of the load | Under 0.5 | 0.5 to 1.5 | 1.5 to 3 | 3 to 4 | 4 to 5 | More |
| --- | --- | --- | --- | --- | --- | --- |
| Samples | 493 | 271 | 243 | 146 | 97 | 11 |
| Median round trip to its monitor, ms | 2.6 | 3.0 | 5.4 | 10 | 26 | 98 |

The 46,600 failed requests all fell into windows with long delays, so they were probably dropped at the limit of requests in flight. The report now counts those separately.

| Option | Verdict |
| --- | --- |
| Choose the best machines at the start | No: which ones are slow changes within 10 to 60 s, and most that were slow later had lost little during the load. |
| Make the generator cheaper | Too little: stalls came at any load. Of its CPU time, 23% generates documents, mostly to draw query words, 22% is system calls and 8% decodes JSON. |
| Leave a late generator's queries out of the figures | No: that drops load, and windows. |
| Move organizations between generators | No: an organization's writes must stay on one clock. |
| **The others send a late generator's queries** | Chosen |

Each generator reports how late its arrivals are, with every exchange. A relieved one skips the queries that are due after it has learned of that, and still sends the earlier ones. The others add a Poisson stream of the same rate and
organizations. The answers reach their owner through the leader, so their intervals grow twice. Collections are also rarer, since each must stop every thread (`GOGC` 2000, not 400; not measured by itself).

With one of three generators on one machine stopped for two thirds of the time, in stalls of 20 to 200 ms, that one sent no query in the two windows that the stalls filled. The total stayed at 460 a second, with a p99 of 51 and 19 ms, and no violation.
`TestAdoptedQueriesAreCheckedAgainstTheWritesOfTheirOwner` finds a planted leak through the adopted queries.

On separate machines, two runs had 12 servers and 12,400 queries a second. With 5 generators that lost at most 2.7 cores, the p99 of the delay until a query began was 1 to 3 ms in all 17 windows.
With 3 generators, of which two often lost 3 to 5 cores, the queries followed the steal: those two sent between none and 80,000 in a window. But only one of three can be relieved, and 7 of 16 windows were still the generators', with delays
of 36 to 933 ms. That run also confirmed the failures' cause: all 7,967 had never been sent. The relief has not run at full size.

A query now generates its document only up to the window from which it draws words. That takes 44 to 50 µs and not 65 to 76 (`BenchmarkQueryText`), or about 6% of a generator's CPU time less.
Under 0.5% of a seed's queries differ, since the window moves by a few bytes where a body was cut before a character.

## What remains

- A late generator still sends its writes and probes, so the p99 of edits and revocations includes its stalls. So do the queries in flight when a stall begins.
- All exchanges pass the leader. While it is stalled, no relief begins or ends.
- At most a third of the generators are relieved.
