# The change log

## Problem

A node runs 60 or more Raft groups. Each needs durable appends of up to 10 MiB, a read barrier on every query, and bounded
memory and disk. etcd-io/raft supplies the protocol, but no storage, transport or scheduling.

## Measurements

`go test ./internal/node/changelog -run '^$' -bench . -count 3`. Three nodes in one process, gRPC over in-memory pipes, three logs
on one virtual disk, a trivial state machine. The 32-core AMD EPYC machine was shared, at a load average of 33 to 40.
Ranges cover three runs.

| Load | Rate | p50 | p99 |
| --- | --- | --- | --- |
| 256-byte entries, 1 client | 1,500 to 1,900/s | 0.48 to 0.60 ms | 1.0 to 1.9 ms |
| 256-byte entries, 256 clients, 1 group | 33,000 to 35,000/s | 6.7 to 7.2 ms | 15 to 16 ms |
| 256-byte entries, 256 clients, 60 groups | 44,000 to 50,000/s | 4.2 to 4.9 ms | 14 to 17 ms |
| 1 MiB entries, 32 clients, 1 group | 350 to 544 MB/s | 24 to 49 ms | 346 to 453 ms |
| 1 MiB entries, 32 clients, 60 groups | 465 to 541 MB/s | 59 to 68 ms | 81 to 122 ms |
| Barrier on a follower, 1 client | 8,700 to 11,000/s | 67 to 73 µs | 0.36 to 0.75 ms |
| Barrier on a follower, 64 clients | 214,000 to 255,000/s | 187 to 210 µs | 1.2 to 1.7 ms |

Failover, from isolating the leader to the next acknowledged write, had a median of 1.12 s in each of two runs of 20. The
worst cases were 1.52 s and 2.64 s. The long p99 of bulk writes to one group fits the admission wait, which is not first
in, first out.

## Decisions

The alternatives below were rejected by reasoning, and were not built or timed.

| Question | Choice | Alternative, and why not |
| --- | --- | --- |
| Storage | One segmented log per node, with an index in memory | Pebble would rewrite each entry in flushes and compactions. A file per group needs an fsync per group. |
| Scheduling | A mutex per group. Whoever brings an event steps Raft and queues the output (`AsyncStorageWrites`). | A goroutine per group adds a handoff to each hop of a barrier. The price is that reading old entries for a lagging follower holds the mutex. |
| Commit index | Written only along with other changes | An fsync for each commit would double the writes of a single client. |
| Releasing segments | Above 16 segments, groups truncate what they have applied in the older half, and copy the rest and their state forward | With truncation alone, one idle or stalled group retains every segment. |
| Slow followers | Entries that a responsive follower needs are kept, up to 64 segments | A snapshot can be gigabytes. |
| Streams | Two per node pair: appends, and everything else | With one, heartbeats and barriers wait behind bulk entries. Choosing by size would reorder a group's appends. |
| Membership entries | Each holds the whole resulting membership | With differences, a stale replica could not adopt a peer's membership, or learn of its own removal. |
| Member IDs | Node ID plus a random incarnation, drawn by the node that creates the replica | A counter repeats after an old disk returns. |

Admission counts proposed, unapplied bytes. Bulk writes stop at 8 MiB per group or 32 MiB per node, and edits at three
times that. Urgent entries count only against each other. They still follow earlier entries in the log, so these limits
bound their delay.

## Found in the library's source

- A sole voter answers ReadIndex before it has committed in its term. With a commit index that is not synced, this would be a
  stale read after a restart, so the barrier waits for that commit.
- With asynchronous writes, a vote request leaves before the candidate's term is durable. It is held back here.
- While a follower is being probed, every heartbeat response repeats the append, and every barrier causes a heartbeat. After a
  repeated large append, that follower's heartbeat responses are ignored for 100 ms. The gain was not measured.
- Pebble's `vfs.File.Write` may modify its argument, so the log copies entries into its own buffer.

## Mistakes

- The schema was first named `raft.proto`. The library registers the same name, and every binary panicked at start.
- The test of a 10 MiB entry gave each attempt 0.8 s, which the in-memory filesystem exceeds under the race detector. It now
  waits for the outcome.

## Tests

`TestRandomFaults` checks linearizability under power cuts, restarts, partitions, lost, duplicated and reordered messages,
old and empty disks, and moves. 300 seeds passed, and 80 under the race detector (`-seeds N`). A seed fixes the faults, not
the scheduling of goroutines. Six deliberate defects each failed the default test run: trusting an old disk, acknowledging
before fsync, voting for a log that is behind, keeping the leader's term after a proof, joining a barrier round that has
started, and truncating without syncing the state machine.

## Limits

- Idle groups still send 10 heartbeats a second to each follower. Only 60 groups per node have been run.
- If a group writes over twice the size of its snapshot while it sends that, and its node over 2 GiB, the recipient [may need another one](bugs/writes_outrun_snapshot.md).
- A full disk delays writes to the log, but a failed fsync stops the node.
