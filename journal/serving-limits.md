# Can serving outside ranking be halved?

## Problem

At the full load [on 100 machines](full-size-spreading.md), a machine spent 1.45 cores in its node outside ranking, 0.5 in its router and 0.9 on sending. A rebuild needs about half of that.
**None of the three was halved. The changes below save less than the 2% that the method resolves.** What is left is many stages, each within a few times its cost in a warm loop.

## Where the time goes

These are the sampled profiles of that run, at ad09bc03, in thousandths of a core. A machine had 600 queries, 1,500 calls for them, and 840 writes to apply a second.
The costs of a text and of a sync rest on estimated counts. The limits are estimates from the warm loops of [earlier](edit-costs.md) [entries](serving-cpu.md).

| Node | Measured | For each | Limit | What sets it |
| --- | --- | --- | --- | --- |
| Snippets: zstd 140, highlighting 85, reads 68 | 330 | About 38 µs a text | 120 | Two of three texts belong to split organizations, and many of them miss the page. |
| Rounds 111 and merges 66 of live edits | 195 | 148 and 89 µs a document | 90 | A query indexes the edit before it, so a segment has one or two documents. |
| Raft's links 100, and the log 63 | 165 | 90 µs a sync | 60 | A sync sleeps twice. |
| Reading calls and writing replies | 105 | 58 µs a call | 55 | System calls are 55. |
| Apply | 104 | 124 µs a write | 20 | Reading the row is 27. |
| Parsing 50, principals 35, barriers 36, other handlers | 280 | | 100 | Cache misses |
| The scheduler 64, and garbage collection 56 | 120 | | 50 | |
| Not in the profile, such as the runtime's monitor | 150 | | | |

| Router | Measured |
| --- | --- |
| System calls of sockets, and `epoll` | 83 |
| `net/http`; JSON; protobuf; zstd; TLS | 49; 34; 35; 29; 15 |
| Dispatch and the rest of the transport | 87 |
| The scheduler and garbage collection | 34 |
| Handlers, guesses, cursors and admission | 94 |

Allocation is 140 within the node's rows, ranking included, and 46 within the router's. Status surveys and metrics are under 10.

**Sending does not follow the packets.** It took 0.60, 0.67, 0.78 and 0.92 cores at 1,240, 2,270, 3,950 and 6,620 frames a second of a node, which is about 0.53 plus 0.06 for each 1,000.
So half as many frames would leave 0.73. By the counts of calls and barriers, about half of the messages belonged to queries.

## Changes

| Change | Gain by itself | Cost |
| --- | --- | --- |
| **No result cache.** Its key held the organization's revision, so each edit invalidated all of that organization's entries. | None of 173,440 samples was in a hit, and 0.23% built keys. [In 0.1.0](figures-0.1.0.md) the rate was the same without it. 157 lines and 32 MiB less. | An organization without edits that repeats a query pays for it again. The benchmark rarely repeats one. |
| **Calls without a goroutine** (`StartCall`, `AnswerInline`), which [witnesses](witnesses.md) use. Replies are decoded from a pooled buffer. | 6 of a call's 30 allocations. `BenchmarkCall`'s times vary more than they differ. | The link's reader decodes, so a large reply delays the next. |
| One timer for the deadlines of all links' calls, not one for each link | Up to 400 wake-ups a second with 100 routers (an estimate) | One mutex for all links |
| A late witness gets no cancellation. | One frame for each; not counted | |
| **A response leaves in one packet,** and the Go client buffers 16 KiB. `net/http` cuts both at 4 KiB. | A test shows one packet in place of two. By the routers' packet counts, about a fifth of the benchmark's pages had two. | Two `setsockopt` calls for a response over 3 KiB |
| A snippet allocates no closures or budgets, and queries use the fast English stemmer. | At most their stages, about 20. `BenchmarkSnippet` shows no difference beyond its noise. | |
| **The collection of text files waits for a build.** | It took 95 in the profile in which it ran, with a higher disk priority than builds. The effect on a build was not measured. | Garbage can grow by about a fifth of the texts during a build. |

Two clusters with one seed ran at the same time on the same two cores of a shared machine, each with 3 nodes, a router, 20,000 documents, 225 queries and 105 writes a second, for 30 s. All answers were checked.
The new one had these changes except the late witness and the collection, on 1add6cef, and still joined a response in its own buffer.

| Thousandths of a core | Before | After |
| --- | --- | --- |
| Nodes | 504; 498; 578 | 498; 509; 569 |
| Router | 141; 136; 160 | 139; 137; 162 |

One router cannot show the gain of the timer.

## Acknowledgements

A router calls a given node 15 to 30 times a second, so the next call rarely carries the acknowledgement of a reply. These are bare acknowledgements for each call, in both directions,
from `TCP_INFO` of 20 loopback connections with Poisson calls:

| Calls a second on a connection | 3 | 15 | 30 | 60 | 300 |
| --- | --- | --- | --- | --- | --- |
| Default | 1.12 | 0.85 | 0.64 | 0.48 | 0.53 |
| `TCP_QUICKACK` cleared at each call | 0.99 | 0.63 | 0.49 | 0.44 | 0.53 |

Raft's links had 0.2 for each frame. So a witness costs more packets than the barrier that it replaces. I had expected busy links to need none,
but Linux acknowledges the second small segment in a row as soon as a read empties the buffer.

## Tried or rejected

| Option | Result |
| --- | --- |
| Clear `TCP_QUICKACK` before every write | With 10 routers, one pair: 14% fewer bare acknowledgements, but only 2% fewer packets, for one more system call each. Not kept. |
| Peek, and consume only after the next write | Not built. It would avoid the acknowledgement of each second segment, but hide the end of a connection. |
| A profile-guided build, with the profile of the same load | Nodes 523 and 508 without, 521 and 499 with; the router was equal. |
| A timer slack of 5 ms for the runtime's monitor alone, toggled 12 times | The monitors of three nodes fell from 37 to 11, and context switches by 13%. It needs `CAP_SYS_NICE`, and the threads that the monitor starts would inherit it. |
| Write the commit file once a tick | Not built: about 4, and its entries would be ten times as old after a container's restart. |
| Smaller zstd frames; several blocks in a frame; a dictionary of entropy tables | Rejected on paper. Tables are a third of a frame's decoding, so builds would pay what snippets save, and the library's encoder reuses only the Huffman table. |
| Apply or sync on the link's reader | Rejected on paper: about 10, and no thread would poll the network meanwhile. |

## What could still save much

Each of these changes behavior, and none was built here.

| Option | Estimate |
| --- | --- |
| Texts only for hits that reach the page | 100 |
| Edits wait for a tick of 50 ms, during a build | At most [a quarter of an edit's cost](edit-batches.md), or 150, since batches already take a part |
| Partitions of one organization on the same nodes. The organizations of 2 to 5 partitions made 3.3 calls a query for 3.5 partitions. | A quarter of all calls, each of which costs about 0.5 ms outside ranking, or about 200 |
| A witness only at the home partition | Three of five witness calls |
