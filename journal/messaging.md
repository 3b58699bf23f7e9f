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

## Not built

These are estimates from the profile and the counts.

| Option | Gain | Why not |
| --- | --- | --- |
| No append that only carries the commit index | 2 of an edit's 8 messages, about 2% of the CPU | A follower would apply and index an edit only when a query asks, in that query's time. |
| Index the standby generation in batches | About 2% with two generations, and nothing during a build | Only the busiest organizations have several edits in 200 ms, and analysis, which is 60% of a round, is the same. |
| Apply on the reading goroutine | One wake-up for each edit and replica | A stalled store would stop all barriers on that link. |
