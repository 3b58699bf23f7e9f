# Queries over many partitions

## Problem

On [96 machines](large-runs.md) a mean query made 10.3 partition searches, and a core served 120 of them a second where about 1,500 were needed.
Each partition cost two calls and two read barriers of 2 to 6 messages. Each also ranked its own best 11 from nothing, although the page takes
one hit from every fifth partition. In a profile with 24 partitions, the engine was 26% of the nodes' CPU.

## Method

A build with switches rotated the variants during one run of `bench queries`, so that the drift of a virtual machine affects all alike. An earlier
attempt with 8 s for each variant varied by 20% between repeats, and is not used. CPU includes the live edits. No checked run had a violation;
the last two runs on five machines were not read to their verdict.

- **One machine:** 8 cores, 12 nodes, one organization of 200,000 documents, about 3,700 queries for each variant. Differences under 5% are noise.
- **Five machines:** 20 nodes and 20 routers on 20 cores, 300,000 documents, organizations of 1 to 8 partitions, 3.5 partitions a query. 160 closed-loop clients,
  7 or 8 periods of 2 s for each variant. Traffic passes through tunnels that use those cores, and CPU is the machines' busy time.

## What each change gains by itself

Each row switches one change off. Partitions here are small, 8,000 to 17,000 documents, which understates the threshold's gain.

| Variant | One machine, 12 partitions, 200 queries/s: CPU ms, calls, TCP segments | 24 partitions, 120 queries/s | Five machines: queries/s (range), CPU ms |
| --- | --- | --- | --- |
| All changes | 16.5, 12.5, 110 | 21.8, 12.7, 171 | 1,434 (1,206–1,578), 9.8 |
| With a second barrier | 17.2, 12.3, 145 | | 1,202 (1,006–1,413), 11.3 |
| One call for each partition | 17.0, 21.5, 134 | | 1,422 (1,343–1,522), 10.1 |
| No threshold | 17.6, 11.7, 109 | 22.4, 12.0, 165 | 1,415 (1,231–1,539), 10.2 |
| Scoring partitions that cannot match | 16.4, 13.5, 112 | | |
| Scoring waits for the newest view | 15.6, 12.4, 108 | | |
| Stacks grow on demand | | 22.5, 12.7, 170 | |
| None of the first four | 18.8, 23.8, 193 | 27.2, 49.0, 338 | 1,305 (1,167–1,502), 11.1 |

Calls are those of the two rounds. Together the changes halve the messages, but save only 12 to 20% of the CPU; I had expected twice that. Mean latency in the
router fell from 27 to 13 ms, and from 70 to 27 ms. These runs already have the cheaper links in place of gRPC. Reusing the first round's view showed no gain at
18 edits a second for each partition. It stays because the largest organization of the 96 machines has three to six times that rate, which I did not measure.

## Why one barrier is enough

A hit must have been readable at one instant. The check after scoring shows that the user's memberships have not changed since the home partition's first answer. So it
suffices that every partition scores a state that was its newest at some instant at which the user already had those memberships.

Each partition answers the first round with its applied index and the organization's revision. Any committed state from there on was the newest at some instant after
its barrier began. So the scoring round may use any replica that has applied that index, and any view from that revision on; a replica that is behind passes a barrier.

That leaves memberships written after a barrier began. A group is removed from an ACL after one partition's barrier, the user joins it before the home partition answers,
and new memberships meet the old ACL. `TestNewMembershipsNeverMeetOldACLs` places that step before each call, and fails without the rule below.

| Rule | Five machines at 790 queries/s, round trips of 2 to 4 ms: mean latency, share over 50 ms |
| --- | --- |
| Ask the home partition first, and the others afterward. The table above was measured with this one. | 28.4 ms, 15% |
| **Ask all at once, and compare the user's membership timestamp with one that the router had from the home partition before the query** | 22.7 ms, 6% |

A partition's timestamps only rise. If the user's is not the greater one, those memberships were committed before the query began, and no clock is involved. Otherwise scoring passes new barriers,
which under 0.6% of the queries needed. So does every repeated round, and the argument for [changing memberships](request-path.md#memberships-that-keep-changing) is as before.

**My first version leaked anyway,** and a review found it within ten minutes. The home partition's view can be later than the applied index that it reported, so
after a failover its principals could meet an older replica's ACLs. It now reports no index in that case: `TestAppliedIndexOfAnswerCoversItsPrincipals`.

A partition whose statistics lack a required term had no match in such a state, which is a valid answer. That spares 16% of the scoring round at 12 partitions, and 25% at 24.

## The threshold

From four partitions on, the router scores a sample first: at most an eighth of them, on one node. The sample's hit of rank *r* is on the page only if the sample holds
*r* of the page's hits. That count is binomial, and *r* is the lowest rank with a chance of at most 2%. The other partitions get that hit's score as their minimum.
The result is exact if the merged page is full, its last score reaches the minimum, and a further hit is known. Otherwise they score again without it.
About two thirds of the queries got a threshold, and 0.3 to 1.0% of those were repeated. The further round trip left the mean latency on five machines unchanged: 22.7 against 22.8 ms.

I did not estimate in the first round with local statistics. That saves a round trip, but needs a safety margin, and the best scores of a frequent word lie close together.

## Choosing replicas

A minimal cover would send all queries of an organization to the same nodes. The router starts at a random partition, takes the least loaded replica, and adds later
partitions to an open call unless that node is clearly busier. Retries and hedges are single, so a leaderless partition fails its neighbours once. Batching matters
only while a node has several partitions of one organization: it saved 42% of the calls with three, and 5% with about one.

Each reply carries the node's mean number of concurrent searches, because one of many routers has too few calls running to tell a busy node. **I could not measure a gain.**
On five machines, saturation gave 1,434 queries a second with the reports and 1,505 without. With busy loops on the cores of two nodes it gave 1,531 and 1,538, and at half that
rate the mean latency was 41 and 43 ms. The reports stay because the choice of one caching replica, under memory pressure, has no other signal of overload among many routers.

## Partition size

The same 200,000 documents on one machine, saturated, one run each:

| Partitions | 3 | 6 | 12 | 24 |
| --- | --- | --- | --- | --- |
| CPU for each query, ms | 5.2 | 6.4 | 7.7 | 10.8 |

A further partition costs about 0.25 ms on loopback, whatever it holds. But each replica of an organization gets a third of its queries, however many partitions it
has. So larger partitions help until the replicas cover too few nodes. By that model, 16 to 20 partitions of 2 to 2.5 GB suit the largest organization on 96 nodes, in place of 49.
The default of 1 GiB is unchanged: I did not measure what larger partitions cost moves, splits and the balance of disks.

## The single-partition path

With 3 nodes, 100,000 documents and 1,500 queries a second, everything together took 2.2 ms of CPU a query. In a profile at a third of that rate, a search took about
1.1 ms on the node: 0.47 in the engine, 0.39 for ten titles and snippets, and the rest for messages. The target of 0.3 ms is not met.

| Option | Result |
| --- | --- |
| A cache of text locations, in place of a Pebble lookup for each hit; 4 MiB a core | Kept: 1.69 against 1.76 ms on the nodes, with every text in it. Less where a node has more than 160,000 texts a core. |
| The first attempt of a call on the caller's goroutine | Dropped: 0.555 against 0.558 ms in the routers. |
| A follower in place of the leader among equals | 18.8 against 20.1 segments a query, and no CPU. Removed once a leader's barrier took two messages too. |
| A cache of 6,000 decompressed texts, or of 25,000 snippets | Only simulated: at most 23% and 15% of the hits. |

## Not built

- **Keeping dictionary lookups for the second round:** 3.5% of the profile, for state on the node that pins segments.
- **No barrier messages:** the leader answers the first round, and a follower that scores confirms its term. That saves a third of the messages, but puts all of a partition's
  statistics on one node, whose load would be no lower than now.
- **One round, with guessed statistics and a bound on the error:** the partitions near the top must still score again, so by my count it saves a fifth of the messages and adds engine work.
