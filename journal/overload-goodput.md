# What keeps goodput up under overload, and searches fast beside an import?

All runs have three nodes and a router on **one core**, as in [the stress scenarios](../benchmarks/stress/README.md). They are single runs on a virtual machine whose host stole up to 30% of the time,
so only figures in one row, which ran simultaneously, are comparable. That page has the current figures.

## Refusals

At 8 times the capacity, with two retries for each search, goodput fell to 15 to 21% of that at the capacity. The guess was that searches wait in three queues before they are refused.
A profile showed otherwise: the router took 74% of the core, mostly in `net/http` and the kernel.

**The roofline.** Such a load is about 19 requests for each one that can be served. The socket calls alone are about 30% of a refusal, or an estimated 16 µs, and a search there costs 800 µs. So even
a server without any other cost would spend 38% of the core on refusals. Goodput of 80% needs fewer refusals, and a server can only get that by answering them later.

| Option | Outcome |
| --- | --- |
| Parse and refuse below `net/http` | Not built. By the roofline it keeps about half of the goodput, and less as searches get cheaper. |
| **Delay refusals beyond 500 a second for each core,** by each organization's own backlog | Chosen |
| **Refuse at once behind a standing queue** | Chosen. It was measured only together with a lower rate, below. |
| **One budget for hedges and retries** | Chosen. It cannot show here: the router refuses before any node does, and this load ignores the client's budget. |

Phases of 5 s, with searches and writes in one pool of 8,000 connections:

| Goodput at 1, 2, 4 and 8 times the capacity | First | Second |
| --- | --- | --- |
| Before; delays beyond 1,000 a second | 525, 380, 134, 109 | 542, 325, 208, 382 |
| Delays beyond 1,000; beyond 250, with the standing queue | 509, 230, 297, 420 | 565, 408, 556, 537 |

### Costs and misses

- **Revocations that share a bounded pool with the flood wait in the client.** At 8 times, 38 to 94% of them took over 1 s, against 46 to 100% before. Some reached the client's timeout.
- **Phases of 10 s look worse:** 530, 402, 237 and 257. After 5 s the clients time out and reconnect, and each new connection costs more than a refusal. With their own pool,
  no revocation failed, but their p99 was 1.9 s.
- **One organization's flood still delays another** on that core. The other's goodput was 33% of its load before, and 71 to 80% after, with a p99 of 1.3 s in place of 2.4. These runs were not simultaneous.
- Refusals that are still delayed when an overload ends can lengthen it by a few seconds.

## Refusing below the HTTP server

This replaced the delays. A delay helps only against a bounded pool, and only until its requests time out. Any other client opens a new connection, which costs `net/http` about 200 µs.

**The roofline,** measured with a server that does nothing else, beside a busy loop on its core:

| Server | CPU time of a refusal |
| --- | --- |
| `net/http` with an empty handler | 46 µs |
| A goroutine for each connection, and a constant response | 19 µs |
| One `epoll` loop every 10 ms, outside the runtime's poller | 10.5 µs |

A search costs about 700 µs. At 8 times the capacity, refusals thus take at least 10% of the core, and 35% with two retries each. **So a client that retries and shares a bounded pool cannot have both 80% of its goodput and
prompt revocations on one core:** its revocations are prompt only if every refusal is.

| Step, with two retries, 8,000 connections and phases of 10 to 20 s; one run each | Goodput, of that at the capacity | Revocations over 1 s, in their own pool |
| --- | --- | --- |
| The loop, with delays beyond 8,000 refusals a second | 54% | 1 of 152 |
| It also accepts new connections, 128 in each poll | 69% | 76 of 158 |
| It accepts all, and counts the requests that it has returned | 64% | 2 of 151 |
| Returned connections wait for each poll. Removed. | 49% | 44 of 182 |
| **No delays at all.** The Go scheduler gives the loop one time slice in each round, which paces it. A closed client's search is refused. | 50% | 0 of 204 |
| **Flooding organizations get only refusals while connections wait to be accepted** | 60% | p99 of 652 ms |

Once a bounded pool's queue is as old as its timeout, each request arrives nearly expired and on a new connection, at about 35 µs. That state limits the long runs.

### One organization's flood

| Step | Failed searches of another organization | Its p99 |
| --- | --- | --- |
| The loop | 79 of 1,570 | 3.8 s |
| Only refusals while connections wait | 247 of 1,690 | 1.0 s |
| The flood's limit falls in place of the common one | 44 of 1,010; 157 of 970 | 2.3 s; 1.8 s |
| A burst of connections starts the loop, and a flood is remembered for 3 s | 0 of 800 | Up to 2.8 s |
| **An idle organization starts with 128 searches a core, not 768** | 0 of 800; 0 of 1,390; 0 of 1,050 | 0.5 s; 0.5 s; 0.7 s |

The wrong guess was that the steady state was unfair. Nearly all of the delay was the first 2 s, in which the router worked off what it had admitted before its first refusal.

### What late revocations wait for

One run of `overload` on d84ecc23, under `perf record`. Its generator shared four cores with three others, and may have stalled. At 8 times the capacity, goodput was **65% with the default client, and 39% with two retries.**

| Period | Slowest revocation of each second | The router's profile |
| --- | --- | --- |
| The flood's first 2 s | 1.4 and 0.7 s | |
| The next 26 s | 0.13 to 0.53 s | It has 46% of the core, and the loop takes 54% of that. |
| The last 12 s | 2.4 to 6.5 s, and 47 of the 120 failed | In 6 s of them, the HTTP server took 2.0 s, `forwardNewConnections` 0.46 s, and **the loop at most 0.02 s.** |

So revocations are late while the loop does not run, and new connections reach the HTTP server. Only the loop's goroutine can stop `forwardNewConnections`, and each forwarded connection starts a goroutine that can run before it.
That this starves the loop is an inference from the code. The untested remedy is that `forwardNewConnections` waits for its own limit of 500 connections a second, instead of only signaling it.

### Reading before refusing

Under a flood of three times the capacity, the revocation p99 had doubled since dabfccc8. The suspects were the node's scheduler, the hedges and the client's choice of router. It was none of them: timestamps in the client and the handler
put nearly all of a late revocation's time **between its write and the router's handler.** The same client had 0.6 s with the cluster of dabfccc8. That served a fifth fewer searches, and so was offered a smaller flood, which I infer is the whole difference.

The loop answered each request before it read the next, so its backlog stayed in the kernel, in order of arrival. A Go trace showed that it ran for 10 ms, and then waited up to 140 ms behind several hundred searches.

| Step, on two cores of a busy machine; one or two runs each | Revocation p99 | What was left |
| --- | --- | --- |
| Before | 2.1 s | |
| A poll reads 256 requests and sends 128 refusals. It makes no system call that the Go scheduler sees. | 1.2 s | |
| Unread requests suspend the flood, as new connections did. The table of descriptors grows at the start; a router had waited about 0.1 s for RCU there. | 1.6; 1.1; 0.9 s | Only the first 1.5 s of the flood, in which the limit was still 1,024 |
| **Unread requests set the limit to its minimum** | 0.4; 0.7 s | |

Three alternating runs of `bench overload --profile small --cores 4 --duration 10s` on a quiet machine:

| Scenario | Revocation p99 before, s | After | Searches served a second, before | After |
| --- | --- | --- | --- | --- |
| `queries` | 1.05; 0.80; 3.22 | **0.30; 0.29; 0.29** | 5,470 to 5,730 | 5,230 to 5,970 |
| `mixed` | 1.55; 2.45; 2.45 | 0.63; 0.51; 0.57 | 1,800 to 2,810 | 2,190 to 2,640 |
| `queries`, `--factor 8` | 1.03; 0.89; 0.93 | 0.43; 0.36; 0.34 | 5,520 to 6,320 | **4,060 to 4,630** |

The last row costs goodput, because prompt refusals let the generator, which has at most 6,000 requests in flight, send 38,000 a second in place of 18,000.

**A flood of puts still delays revocations,** by 1.6 and 2.1 s on two cores, and by 2.4 and 1.4 s with dabfccc8 (`mail_loop` and `edits`, one run each). A refused put is read for its ACL, so it never reaches this loop.

## Bulk writes

[A rate that starts low](bulk-pacing.md) has replaced the spacing below.

During an import of new organizations, the write window stayed at its minimum, and the median search still took 90 ms. The window counts a record until the leader has applied it, but followers,
indexing and compaction do most of the work later.

| Option | Refused searches of about 2,000 to 4,000, without; with it | Median search, ms |
| --- | --- | --- |
| One record at a time | 666; 768 | 124; 157 |
| And a pause of 7 times the record's duration, not 2 | 666; 375 | 124; 52 |
| A pause after each window that follows the delayed searches | Not counted; goodput rose from 68 to 82% of the load | 145; 57 |
| **Even spacing of records that follows the delayed searches** | 237; 0 | 108; 23 |

In the last row the import slowed from 2,400 to 1,550 lines a second, and a batch of ACL changes from 7,500 to 2,900. Single permission changes are never spaced.
