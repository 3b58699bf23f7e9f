# One load controller

## The problem

On nine machines with disks limited to 60 MiB/s, a build of 0.1.0 failed 47% of the requests and delayed revocations by 19 s. The log's syncs queued
behind whole segment files. Neither the pacer nor the write window noticed, because both saw only waits that had ended: during a total stall the
window grew from 16 to 128 MiB. Received copies, merges, texts and snapshots were not paced at all.

## The disk

| Option | Outcome |
| --- | --- |
| Pace the writes | Rejected on paper. A write only dirties the page cache, and the sync still sends the whole file at once. |
| Bound the bytes in flight, with no rate | Rejected on paper. It suits a plain queue, but a cloud volume is a token bucket that stops all I/O once it is empty. |
| A rate, and writeback in small steps | Chosen. |

The pacing is in the filesystem's `Sync`, which first calls `sync_file_range` step by step. So Pebble's tables, texts, snapshots and files that a worker
process wrote are covered with no change to their writers. A waiting `sync_file_range` consumes the file's writeback error, so the wrapper keeps it.

On a simulated queue whose bandwidth changes every 20 s (`TestBuildUsesMostOfAChangingDiskWithoutStallingTheLog`, with an initial rate of 256 MiB/s), the build used at least 0.90 of
1,000, 60, 125, 30 and 500 MiB/s. The p99 of a sync was 8 to 32 ms, and the longest 132 ms, at the fall from 1,000 to 60.

The first run on nine machines, with 10 GB under the `medium` profile's traffic. Their p99 without a build was already 157 ms.

| Each disk | Build, s | Query p99, ms | Revocation p99, ms | Stale; refused; failed | Written by each node, MB/s |
| --- | --- | --- | --- | --- | --- |
| Unlimited | 24 | 207 | 161 | 44; 0; 0 | 88 |
| 125 MiB/s, 3,000 operations a second | 27 | 304 | 179 | 398; 0; 0 | 73 |
| 60 MiB/s | 56 | 194 | 145 | 31; 0; 0 | 42 |

[Runs on nine machines](medium-runs.md) has the full profile.

## The network

Without the old pacer the build took 50 s in place of 77, but its query p99 rose from 331 to 400 ms. An echo between the same machines, with no
genswitch running, showed why. Their network is a tunnel that uses their own cores.

| Each machine sends | Its cores | Round trip p50, ms | p99, ms |
| --- | --- | --- | --- |
| Nothing | Idle | 2–3 | 3–5 |
| Nothing | Busy under `SCHED_IDLE` | 1–3 | 5–10 |
| 90 MB/s, evenly | Idle | 2–4 | 3–11 |
| 90 MB/s, evenly | Busy | 3–5 | 16–19 |
| All it can, about 200 MB/s | Idle | 5–36 | 27–102 |

So copies have a rate of their own, which follows the mean wait of small requests. Two mistakes in its first version:

- An interval in which no request ended counted as idle and raised the rate. That was the old window's fault again, and the simulation found it.
- With multiplicative steps alone, two of nine nodes stayed at 15 to 30 MB/s while the others had 120. A constant increment makes them converge.

It is still too permissive on those machines. Builds of 10 GB, alternating on one cluster, with the rate fixed by hand. A replica whose copies are
backed up builds the unit itself, so this is also the trade-off between copying and building locally.

| Send rate of a node | Build, s | Query p99, ms | Largest organization, ms | p99 in the 5 s after it, ms |
| --- | --- | --- | --- | --- |
| The controller's; about 80 MB/s were sent | 12; 11 | 188; 241 | 324; 347 | 155; 134 |
| 65 MiB/s | 14; 14 | 168; 132 | 255; 185 | 179; 166 |
| 40 MiB/s | 15; 17 | 123; 136 | 196; 201 | 194; 258 |
| 10 MiB/s, so nearly all units are built three times | 23 | 113 | 166 | 297 |

Without a build the p99 was 78 ms. No rate kept the largest organization under 150 ms, so the tolerance was left alone.

## The cores

Workers run under `SCHED_IDLE`, and only a throttled cgroup lowers their number. Fixed limits on the same cluster, with a p99 of 66 ms without a build:

| Workers of a node | Build, s | Query p99, ms | p99 in the 5 s after it, ms |
| --- | --- | --- | --- |
| 8 | 11; 12 | 138; 246 | 130; 136 |
| 5 | 12; 12 | 194; 207 | 124; 152 |
| 3 | 13; 12 | 155; 145 | 142; 99 |
| 2 | 15 | 130 | 112 |

Three workers are nearly as fast as eight, so the copy limits that build, and the cores do not.

## Wrong guesses

- **Autogroups.** `SCHED_IDLE` ranks a worker only within its session, so it competes equally with the tunnel. A session of its own at nice 19 gave a
  p99 of 278 and 244 ms, against 292 and 221.
- **Lost packets** as the cause of the slow seconds after a build. Retransmissions do coincide with them, but 4,107 of one node's 5,751 were spurious, and
  only 51 were timeouts. The delay grows with the work that the workers did, in both tables, while cores are idle and syncs are fast. The likely cause
  is the hypervisor taking back the memory that they and the dropped files free. That is not confirmed.

## What it did not replace

The pacer, the write window and the paging monitor are deleted. But the count of load-control mechanisms rose from 18 to 21, of which 6 are parts of this
controller, and their named constants from 87 to 113. Routers' admission, replica choice, leader transfer, heap growth and text eviction still have their own signals.
