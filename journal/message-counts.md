# Fewer frames for an edit, and what messages still cost

## Problem

Calls, TLS, sockets, the scheduler, Raft and the log took about 770 µs of a query and 1,940 µs of an edit, against estimated floors of 165 and 440. An edit took ten messages between nodes: to each follower an append, a commit notice and a request for its
digest, and from each an acknowledgement and the digest. With a leader that commits, and a second voter's digest before the reply, the least is six.

This is `perf` on 6 nodes at 900 queries and 375 edits a second, on tmpfs, in thousandths of a core. The nodes took 2,722 in all.

| Stage | Before |
| --- | --- |
| Threads: the runtime's monitor 150, `epoll` 125, the scheduler and futexes 188 | 463 |
| Socket writes 191 and reads 105, of which 44 sent bare TCP acknowledgements | 296 |
| Raft and the group's components | 176 |
| TLS, framing and the batch timer | 126 |
| The rest of the change log, of which 27 wrote the commit file | 97 |
| The server of calls | 97 |
| Stack growth, the log's writes and the mark | 74 |

## Changes

1. [Barriers by any majority](majority-reads.md), which bypass Raft. The leader asks one follower for its digest when it commits, instead of both after it has applied.
2. The other follower's commit notice waits for the link's next frame or tick. Acknowledged appends replace most heartbeats. A proposal wakes its goroutine once.
3. A node pair's small messages share one connection, so TCP's acknowledgements travel with them. The commit file stays encoded.

Each by itself, with 3 nodes and a router at that load, in single runs of 6 s. **The host stole up to half of the CPU time,** and median queries took 19 to 55 ms in every version, so only the counts mean much.

    genswitch bench rebuild --profile standard --documents 10000 --nodes 3 --routers 1 --cores 6 --traffic-cores 12 --seed 7

| Version | Nodes' cores | Their `write` calls a second, files included |
| --- | --- | --- |
| Before | 2.03; 2.02 | 7,946; 8,334 |
| With 1 | 2.01; 1.93 | 7,796; 7,642 |
| With 1 and 2 | 1.91; 1.87 | 8,315; 7,369 |
| With all three | 1.88 | 6,368 |
| 1 and 2, without batching | 2.05; 2.04 | 12,035; 12,195 |
| 1 and 2, batching only the router's calls, 2 ms | 1.96; 2.06 | 11,611; 12,129 |
| 1 and 2, batching only Raft messages and syncs, 1 ms | 2.00; 2.19 | 8,237; 9,299 |
| 1 and 2, batching everything, 2 ms | 1.97; 1.93 | 6,108; 6,514 |

No other batching was better than that of everything at 1 ms, so it stays. All three changes, in three alternating runs at half that load:

    genswitch bench costs --documents 10000 --nodes 3 --routers 1 --cores 6 --warm-up 1s --serve 4s --perf

| For each | Query: before | After | Edit: before | After |
| --- | --- | --- | --- | --- |
| Frames, with calls and replies | 6.4; 6.4; 6.4 | 6.4; 6.3; 6.3 | 12.7; 13.3; 12.8 | 9.3; 9.2; 9.3 |
| System calls | 51; 49; 50 | 54; 50; 50 | 116; 134; 123 | 110; 118; 118 |
| Allocations | 734; 719; 727 | 662; 654; 643 | 1,005; 1,043; 1,010 | 879; 903; 902 |
| CPU time of all stages, µs | 2,432; 2,377; 2,415 | 2,521; 2,528; 2,354 | 5,149; 5,842; 5,307 | 5,102; 5,133; 5,359 |

**No gain in CPU time is established, and the floors are missed by about as much as before.** I had expected a quarter of these stages. The hedge's timer wakes a node up to 330 times a second, which may
take back what a query saves. A follower that is not asked for its digest now applies an edit up to a tick later, or when a read needs it.

## Links against gRPC

`go test ./internal/cluster/transport -bench Call`, on the same busy machine: CPU µs of both ends for a call with 1 KB each way, without the batch clock.

| Callers | Link | gRPC |
| --- | --- | --- |
| One, with pauses of 1 ms | 476; 670; 544, and 41 allocations | 938; 839; 617, and 156 |
| 32 | 129; 132; 129, and 33 allocations | 248; 249; 291, and 148 |

Links take half of gRPC's time under load, so they stay. [In a cluster](messaging.md), gRPC had cost a quarter more CPU in all.

## Not built

The gains are estimates from the profile.

| Option | Gain | Why not |
| --- | --- | --- |
| One loop that polls all links at each tick of the batch clock, so that a packet wakes no thread | 6% of the nodes' CPU | It needs its own `epoll` set, TLS reads that never block, and a second path for large frames and blocking handlers. A node already woke only about 1.6 times a tick, besides its monitor thread. It is the largest remaining step. |
| Applies on that loop | One wake-up for each edit and replica | A stalled store would stop all barriers of the node. |
| The leader syncs first, so that a follower of three voters commits by itself | 2 of 6 frames, and a round trip | Two syncs in series, and a paused earlier copy of a follower could commit alone. |
| An append goes at once to only one follower | Up to 2 frames | The followers could not confirm it while the leader stalls. |
| No timer for a call's deadline on the server | 0.5% | A paused router would leave its calls running. |
