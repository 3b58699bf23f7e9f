# Messages, wake-ups and syncs

## Problem

The live load alone took half of the `standard` benchmark's cores, and a rebuild gets only the rest. Go's profiler blamed "system calls". It does not see
the runtime's monitor thread, so I sampled 3 nodes and a router with `perf`, kernel included, at 300 queries and 125 edits a second with two generations:

| Goroutine or thread | Share of CPU | Of which in the kernel |
| --- | --- | --- |
| Searches | 19% | 8% |
| gRPC's readers and writers, the multiplexer, and Raft's send and receive loops | 26% | 39% |
| The runtime's monitor (`sysmon`) | 11% | 87% |
| The scheduler: futexes, spinning and `epoll` | 10% | 71% |
| Indexing rounds and merges | 11% | 5% |
| HTTP | 9% | 22% |
| The log's writes and syncs | 5% | 87% |
| Apply, with the store | 4% | 15% |
| Garbage collection | 1% | |

I had suspected indexing, garbage collection and gRPC's window updates. The windows were fixed already, and nearly half of the time went to moving
messages and waking threads. At these rates each message travels alone, so batching has nothing to join.

The roofline, in messages: a query on one partition needs 4 (call, reply and a barrier of 2), and an edit 6 and 3 syncs. That is about 2,000 messages a second here, or 0.1 cores at
about 50 µs for a write, a wake-up and a read. The cluster made 5,000 writes and 15,000 context switches a second, and spent about 1 core on them.

## Changes

An 8-vCPU virtual machine on a shared host: 3 nodes and a router on 6 cores, about 470 queries and 195 edits a second. Each row adds one change, and lists three
alternating runs. Cores are those of all four processes, for 10 s before the build. The host became quieter in the third round.

    genswitch bench rebuild --profile standard --documents 60000 --cores 7 --nodes 3 --routers 1 --seed 7 --warm-up 16s --serve 1s

| Build | Busy cores | Nodes' context switches a second | Raw rebuild MB/s for each core |
| --- | --- | --- | --- |
| Before (86ee4e6) | 3.76; 3.66; 3.71 | 20,500–23,700 | 6.0; 5.1; 5.7 |
| Links, and socket calls that bypass the scheduler | 3.47; 3.37; 3.36 | 16,900–18,600 | 7.1; 8.5; 8.9 |
| Two messages for a quiescent follower's barrier | 3.22; 3.36; 2.83 | 17,600–19,200 | 7.6; 10.4; 13.2 |
| A timer slack of 250 µs | 3.03; 3.19; 2.98 | 13,300–14,000 | 10.4; 8.6; 9.6 |
| **A timer slack of 1 ms** in its place | 2.95; 2.88; 2.63 | 9,700–10,500 | 9.6; 9.2; 16.9 |

The builds last 4 to 12 s, so the last column shows only a direction. Most of these runs broke a latency guard.

**Links.** A Raft message passed through a queue's goroutine and gRPC's writer, and on arrival through gRPC's reader and the stream's goroutine. Each handoff wakes a thread that spins and
sleeps again. A link is a TLS connection with length-prefixed frames, selected by ALPN on the node's port. The sender encrypts and tries a nonblocking write itself, and a goroutine takes over only
what is large or does not fit. The reader steps Raft. A follower's barrier now runs on one thread of the leader, from `epoll` to the reply. gRPC remains for snapshots, segments, large
requests and rare calls. I had expected a quarter of the CPU, and got 8 to 9%: the kernel's share stays, and writes rose by a quarter, because the handoffs had joined some messages.

**Quiescence had disabled the short barrier.** A group quiesces one tick after a write, so under the live load about 85% of barriers found it quiescent, and used heartbeats: 6 messages in place of 2. I found that only by
counting messages by type; barriers' heartbeats were about half of them. The heartbeats served to reset the follower's election timeout, so it now asks for them only after it has ticked. The nodes' writes fell from 9,900 to
8,000 a second. A leader's own barrier now also asks only the follower that was fastest in the last round, with all of them in every eighth round and in every periodic heartbeat. That was not timed by itself.

**The monitor thread.** Entering a system call wakes `sysmon`, which then sleeps 20 µs at a time while any processor is busy. Nonblocking sockets need none of its services, so their calls are raw, and a router's
monitor fell from 0.12 cores to 0.002. A node also reads and syncs files, which can block. There the kernel's timer slack lengthens the sleeps: the three monitors took 0.35 cores with the default, 0.19 with 250 µs and
0.10 with 1 ms. Setting another thread's slack needs `CAP_SYS_NICE`, and `syscall.AllThreadsSyscall` fails with cgo, so the node executes itself once more. The price is that a thread in a slow system call keeps its
processor for up to 2 ms, and that timers can be 1 ms late. The median query was no slower (3.6 to 4.1 ms, against 3.6 and 4.1). Saturated rates were 3,425 and 3,099 queries a second without slack, and 2,626 and 4,172 with 1 ms, which decides nothing.

**Padding the log.** An `fdatasync` after an append also writes the inode. Small batches now overwrite zeros that an earlier one wrote. In a loop of 2.9 KB writes, a sync took 52 to 55 µs of CPU in place of 111 to 138, and
0.14 ms in place of 0.27 to 0.34. In the cluster, three alternating pairs gave 2.32, 1.77 and 2.45 cores with it and 2.29, 2.72 and 2.41 without: the
expected 2% is below the noise. Large batches are not padded, so a bulk load writes no more than before.

**Revocations during a bulk load** were suspected of having become slower. With 677 MB, the worst of about 55 revocations in three alternating runs took 65, 82 and 66 ms before links and 58, 60 and 51 ms
with them; on a later commit, 65, 86 and 68 ms without the slack and 63, 49 and 74 ms with it.

## Making messages coincide

With 6 nodes and 2 routers at 1,800 queries and 840 writes a second, socket writes were still 8% of the nodes' CPU, reads 6%, the scheduler 15% and the log 8%. A link carries about 220 messages a
second, so waiting for its own next message joins little. Instead every process delays its output to the wall clock's next multiple of an interval: a receiver then wakes once for all its links.

    genswitch bench rebuild --profile standard --documents 20000 --nodes 6 --routers 2 --seed 7 --warm-up 8s --serve 1s

Single runs of 6 s, in this order, on a 32-core machine that other work held at a load of 33 to 48. The two baselines show the noise.

| Delayed | Cores: nodes, routers | Nodes' context switches and writes a second | Query p50, ms |
| --- | --- | --- | --- |
| Nothing | 4.68, 1.62 | 37,900; 25,100 | 2.8 |
| Routers' calls and commit-only appends, 2 ms | 4.19, 1.37 | 30,800; 23,500 | 6.2 |
| Calls, replies, Raft messages and syncs, 2 ms | 3.79, 1.23 | 27,600; 16,000 | 9.3 |
| Commit-only appends, until the link's next frame; no padding | 4.40, 1.56 | 38,700; 22,800 | 2.5 |
| As the third row, with the runtime's timer in place of a timerfd | 4.13, 1.47 | 32,600; 17,200 | 7.8 |
| Routers' calls, 4 ms; nodes yield once before a flush | 4.63, 1.67 | 28,500; 20,900 | 5.0 |
| Nothing, and gRPC for all calls | 5.41, 2.15 | 45,200; 25,100 | 2.1 |
| Nothing | 4.46, 1.48 | 29,200; 23,800 | 5.5 |

I had expected that aligning the routers' calls would align all that follows. It does not: each handler flushes by itself. Nineteen further runs at a load of 60 to 160 decided nothing,
because a starved process batches by itself.

**Chosen:** the third row at 1 ms, as `router --batch-interval`. A query crosses four delays and an edit five, and I judged 6 ms too much for a default. Clients that wait for each response would lose
throughput by that factor, so a router batches only from one call per interval on, and stops for 2 s if its rate then falls. Nodes follow the flag in its calls, so there is one decision.

The final code was run six times with the three settings side by side, each with 3 nodes and half that traffic, at a load of 70 to 160. Against no batching, 1 ms saved 8 to 37% of the nodes'
writes, and 2 ms 21 to 43%. The CPU time differed by −4 to +7% and by −9 to 0%, so the gain of the default is not established, and needs a quiet machine.

**Without any delay,** small appends share the link of barriers, and an append that only carries the commit index waits for the next frame or tick. The objection had been that a follower would apply an
edit only when a query asks. On a shared link, the next frame is about 2 ms away under load.

**Links stay beside gRPC,** which costs about a quarter more CPU in all. gRPC keeps streams and large requests, which need its flow control.

**The log's bytes were mostly not written.** The nodes' `write_bytes` was 100 MB/s, or 120 KB for each edit, and 22 without padding. One write of 128 KiB of zeros gets a large folio, and each later batch
is charged for all of it. In a loop of 2,000 syncs of 2.9 KB on ext4, the counter said 97 MB and the block layer's tracepoint 21 MB. Padding page by page makes both 20 MB, at about the same CPU time
(83 to 101 µs a sync, against 76 to 87, and 174 to 196 without padding). That corrects the accounting, and saves no device writes.

## Not built

These are estimates from the profile and the counts.

| Option | Gain | Why not |
| --- | --- | --- |
| Index the standby generation in batches | About 2% with two generations, and nothing during a build | Only the busiest organizations have several edits in 200 ms, and analysis, which is 60% of a round, is the same. |
| Apply on the reading goroutine | One wake-up for each edit and replica | A stalled store would stop all barriers on that link. |
| Send an append at once only to the fastest follower | 2 of an edit's messages, about 1.5% | A revocation would no longer get the faster of two disks. |
