# The query protocol, its fairness and its CPU

## Problem

One message served as three calls, and the permission argument rested on six values in four packages. The model covered the protocol without its shortcuts, which
[leaked twice](compared-values.md). Eight long searches of two organizations held every slot, and a late hedge ran each of them on all three replicas.

## One rule for memberships

Three mechanisms kept old memberships from meeting new content: a remembered timestamp of the home partition, a second resolution after every search, and a history of the
hits of earlier rounds. They are now one comparison. Each partition has a *baseline*, a position that was committed before the user was resolved: at first from the router's
previous search, and then from the previous round. A hit whose last write is at or before it, and that is still current behind a later barrier, was unchanged while the user was
resolved. If that holds for the page and for all ACLs, no second resolution is needed. Otherwise it travels with the call for the texts. With many routers, baselines are older and the
second resolution is more common; I did not measure that.

For an organization on *k* nodes, that leaves 3*k* calls of up to 3*k* + 3. The home partition no longer has a call of its own, and a sample is scored first only from eight
partitions on: the partitions of one call run in turn, so each passes an exact threshold to the next. That trades parallelism for CPU during the first 2 ms of a call.

## The model runs the coordinator

I first planned a state machine that the model could copy and hash. The coordinator is instead straight-line code over an interface of three calls, and the model runs it again for
each sequence of choices. Those are the writes in each round (two memberships, ACL change, ACL reset, put, delete, cutover, split), the state of each answer among all that its barrier
or token allows, whether that catalog was reloaded, and the router's baselines. It has one document, and neither thresholds nor stale indexes, which `TestThresholdsNeverChangePages`
and the [older model](protocol-model.md) cover.

| Writes | Executions, for a first page, a total and a cursor | Violations |
| --- | --- | --- |
| 3, in the test suite | 493,684 | 0 |
| 4, once | 15,230,514 | 0 |

| Change | First violating execution |
| --- | --- |
| No new barriers after newer memberships in round 1; after a failed second resolution | 3,955; 815 |
| A total skips the second resolution | 5,197 |
| Ranges are not checked | 18,131 |
| The baseline of a repeated round is too high by 1 | **None with 3 writes;** 7,578 with 4 |
| Five defects of replicas, in `TestReplicaDefectViolatesAProperty` | 543 to 44,169 |

My first model kept the user in exactly one group, and could not show that the ACL timestamp is needed: that takes a document that stays readable while it moves between two groups.

## Time slices

A slot was held for a whole search, and went to the organization with the fewest running searches. Now a search returns it every 2 ms, and it goes to the organization that has used the
least time. `runtime.Gosched` would not do: the scheduler prefers runnable goroutines to the network poller, so long searches together get only three quarters of the threads.

Rationing hedges by count fails here, because a few long searches are a small share of the reads. So the node stops a hedge after 100 ms in a slot. The router then only probes the first
node, and repeats the search in full if that one stops answering. A long search on a node that is slow but alive stays there.

One run each, 3 nodes on 6 cores of a busy machine. The first column is from 0.1.0. The engine also changed in between, and made this long search 17 times cheaper, so the first row is not the slices' gain alone.

| | Before | After |
| --- | --- | --- |
| Search p99 of a third organization, while two send 16 KB queries from 4 clients each | 4,333 ms, 11% refused | 24 ms, none refused |
| 400 hits with titles of 1 MiB | 503 after 7.5 s, 2,040 MiB a node | 413 within 0.1 s, no new peak |
| A 16 KB query on 1,024 partitions | 4 of 4 refused, 9.9 CPU seconds | 4 of 4 answered, 9.3 CPU seconds |

## CPU of the live load

    genswitch bench rebuild --profile standard --documents 40000 --organizations 50 --cores 4 --nodes 3 --routers 1 --seed 7

Cores over 12 s before the build, at 300 queries and 125 edits a second. Three alternating runs on a machine with a load average of over 100, so differences under 5% are noise.

| Build | Nodes | Router | Router's context switches a second |
| --- | --- | --- | --- |
| Before the protocol | 0.885; 0.893; 0.986 | 0.267; 0.267; 0.279 | 2,470–3,200 |
| **The protocol,** with barriers that share a frame and a cache without a maintenance goroutine | 0.839; 0.855; 0.920 | 0.260; 0.252; 0.266 | 2,550–2,760 |
| A later commit | 0.865; 0.931; 0.870 | 0.252; 0.265; 0.232 | 1,950–2,780 |
| With a prototype of the [router's thread limit](router-cpu.md) | 0.868; 1.006; 0.885 | 0.196; 0.233; 0.204 | 870–1,000 |
| And the first attempt on the caller's goroutine | 0.844; 0.942; 0.904 | 0.197; 0.209; 0.206 | 920–950 |

The protocol saves 5% of the whole, and the thread limit 12 to 22% of the router, here from 2 threads to 1. Saturated rates were
2,745, 4,280 and 3,512 queries a second without the limit and 2,540, 2,722 and 4,040 with it, which decides nothing on that machine. The last row gained nothing, [again](fan-out.md#the-single-partition-path),
and the commit "Run every attempt on its own goroutine again" removes it.

**That is far from half the cores.** In a profile before these changes, the Go scheduler and its monitor took 18%, socket calls 12%, the engine 8%, and indexing, the log and apply 22%.
Titles and snippets took 5.5%: 2.8 in zstd, 1.7 in reads and 0.9 in highlighting. No other function of a search reached 1%. At these rates messages do not coincide, so delaying them would join few.

Smaller frames would save a third of the zstd time [for 4% more disk](request-path.md), and were left alone. A paging node now starts the reads of all its hits' texts at once:
ten cold texts take 0.25 to 0.29 ms in place of 1.13 to 1.28 (`BenchmarkColdPage`, three runs). With `strip_html` a snippet still decompresses the whole body: whether a script is hidden
depends on an end tag anywhere after it, so a prefix of the body could show its text.

Against 0.1.0, with the other changes of the same hour, the load took 1.20, 1.17 and 1.14 cores in place of 1.37, 1.45 and 1.37.

## After a profile on nine machines

There, a search outside the engine took 16% of a node: zstd 3.3, highlighting 1.7, parsing 1.7, reading texts 1.7, finding them in Pebble 1.6, the result cache 0.9 and barriers 0.9.

| Change | Result |
| --- | --- |
| **Scoring reuses the first round's view.** A replica notes which revision of its *own* catalog it had at a log position, so only the position crosses the network. | Kept, not timed. Edits are now indexed when a query needs them, so a second round would force and await a second indexing. |
| **Seven text locations in a cache set, not five,** by halving the tags | Kept, not timed. A wrong tag fails the record's checksum. |
| Each organization of one partition prefers one replica, so caches fill once and the others index in batches | Nodes 1.44; 1.51; 1.51 cores against 1.51; 1.48; 1.54, and the router 0.01 more, on one machine with 80,000 documents and 600 queries a second. Removed by the commit "Choose the least loaded replica for every organization again". Separate machines may differ. |
| The same for every partition | 1.50; 1.51; 1.49. Dropped. |

## Facets

Counts are exact, so each partition returns every distinct value, up to a limit at which the search is refused. Returning only each partition's best values would be cheaper, but approximate.
A user's token without a list of attributes keeps what 0.1.0 allowed it (filters, sorts and whole documents), and gets neither facets nor attributes in hits.
