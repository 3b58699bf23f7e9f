# Where does a slow search spend its time?

## Problem

A run on 24 machines showed that slow machines set the p99, but not whether they did so as routers, replicas or leaders. The nodes' histograms of search phases
cannot connect one slow answer to the machine that it waited for.

## Decisions

| Question | Choice | Rejected |
| --- | --- | --- |
| When are times recorded? | For every search. Only the JSON is built on demand. | Only on request, or for a sample: a router learns that a search is slow at its end, and a stall does not recur when the search is repeated. |
| Who may see a profile? | An admin of all organizations, who can read every document. | Any caller, with counts left out. A partition is scored only if it has the query's terms, so the list of rounds alone would show that an unreadable document has a word. |
| Who is charged for time in transit? | The node's wall clock divides it into request and reply, and each is charged to its receiver. | One figure for both. In one logged search the request took 5 ms and the reply 114 ms, while the router's own hedge timer was 88 ms late: the router had stalled, not the node. |
| What is an assigned request ID to a control request? | Its identity, so a retry may send it. It is random. | A counter, which would repeat across routers and restarts. |
| Does the benchmark always ask for profiles? | Only with `--explain-tail`. | Always: encoding them adds to the measured CPU time, and earlier releases refuse the field. |

## The cost to searches that ask for no profile

`bench costs --profile serving --documents 20000 --warm-up 2s --serve 6s`, alternating 9da1e13 and 0427676, with the seeds 11, 12 and 13. The machine's load average fell from 280 to 65 meanwhile.

| For each query | Before | After |
| --- | --- | --- |
| Allocations | 610; 611; 611 | 628; 629; 629 |
| Allocated KB | 62.0; 60.8; 58.7 | 62.3; 61.5; 62.7 |
| Read and write calls | 27.8; 28.1; 28.3 | 27.8; 28.2; 28.3 |
| CPU time, µs | 1,673; 1,745; 1,640 | 1,602; 1,793; 1,886 |

That is 18 more allocations, or 3%. The CPU time changed by −4% to +15%, and that of edits, which gained only a request ID, by −8% to +8%. So these runs do not resolve the cost in CPU time.

## First figures of `bench costs`

With the change, a query sent 6.2 messages in 5.9 frames, and an edit 13.2 in 12.1: at this load almost no frame holds two messages. The floors are 4 and 6.
One run with 10,000 documents and `--perf` counted 47 system calls for a query and 99 for an edit, against floors of 18 and 20.
procfs counts only reads and writes, so the total needs `perf` and its privileges, and is optional.
