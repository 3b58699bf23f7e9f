# Backups to object storage, and a standby

## The problem

A backup was one NDJSON file that passed through a router and a command, at about 75 MB of text a second. That extrapolates to 22 hours for 6 TB, and it could not resume.
A standby was a shell loop of exports, it lacked the schemes, and an erased customer stayed in every old file.

The rule now: a repository is one chain of cuts, and a standby is a restore that keeps reading it. Cuts, streams, staging and activation existed already.

## Decisions

Only the chosen options were built. The others were rejected by argument.

| Question | Options | Choice |
| --- | --- | --- |
| Who drives? | The command, as for an export. A standby then needs two daemons, each a single point of failure. | The controller. Its only state is the schedule and the restore in the cluster map, and the repository. Only nodes have the storage's keys. |
| What does a standby follow? | An archive of the Raft logs, which ties it to the primary's partitions, needs its own cut across logs, and is a second format to erase from. | Increments every 2 s. They cost three log records for each partition, and a hold in each split organization. |
| What is stored? | The store's files, which would restore fastest, but belong to one node and hold many partitions. NDJSON, which decompresses and compresses every text twice. | Register states in protobuf, with their texts still compressed. |
| How is a chain cut short? | A new full cut, during which the standby starves for hours, and which it cannot continue. Merging increments in the bucket, which reads and writes everything. | A base beside the increments, as PostgreSQL takes a base backup beside its log. It is the draft pass of a cut, so it needed no new call. |
| How does an erasure reach old backups? | A key for each organization, deleted on erasure. That rewrites nothing, but one lost small object then loses a customer, and every chunk needs dozens of keys. Waiting for pruning, which has no deadline. | Rewrite the overlapping chunks in place, with empty lines. Manifests stay immutable, and a running restore keeps its line indexes. |
| How does a restore resume? | A progress object, which a standby with read-only keys cannot write. | The chunk's number is the high part of each line index, which partitions store anyway. |
| What do backups do during the restore of an organization? | Wait, as exports do. One forgotten `restore --as` would stop the standby. | Omit it, and copy it in the first backup after its activation. |
| Who may name a URL? | Any admin, who could then send all data to any bucket or directory. | A cluster admin, under roots that the nodes' operator lists. The endpoint is never in a URL. |
| Which library? | `gocloud.dev/blob` has both kinds of storage, on top of the AWS SDK. | `minio-go`, and 150 lines for directories, which need fsync, an exclusive create and a lock. |

## Measurements

`benchmarks/backup/run.py --nodes 6 --cores 12 --seconds 10 -- --documents 110000`: the `standard` corpus at 7% of its size (748 MB of text), on 16 cores and one disk, which other work shared.
The full profile did not fit the available disk. The two paths alternate. CPU seconds are those of nodes and routers, without index workers and the command.

| | Seconds | CPU seconds |
| --- | --- | --- |
| `export` to zstd | 10.42; 9.85; 10.16 | 15.5; 13.1; 14.5 |
| `backup create`, 315 MB | 1.21; 1.05; 1.02 | 5.8; 4.5; 4.5 |
| `backup verify` | 0.18; 0.13; 0.14 | 1.1; 0.9; 1.0 |
| `restore` of the export | 9.73; 9.58; 9.47 | 60.4; 61.6; 60.5 |
| `restore` of the backup | 6.57; 5.58; 5.49 | 29.5; 28.1; 27.8 |
| 342 MB of real text on 3 nodes and 8 cores: `export` | 4.13; 4.07; 4.05 | 4.7; 5.0; 5.0 |
| `backup create`, 146 MB | 0.64; 0.50; 0.56 | 2.1; 1.6; 2.0 |
| `restore` of the export | 6.50; 6.82; 7.02 | 23.8; 25.0; 25.9 |
| `restore` of the backup | 4.06; 3.91; 3.65 | 11.6; 11.0; 10.2 |

**The target, half of the disk's rate, is missed.** The disk wrote 1,360 to 1,990 MB/s. A backup wrote 260 to 310 MB/s, and a restore read 48 to 57 MB/s, each byte of which it writes six times and indexes.

| | Bound | Next step |
| --- | --- | --- |
| Backup | 41 µs of CPU for each document, or 70 MB/s a core. In a profile before the last change of the encoding, 27% was Pebble's two lookups for each document, 25% encoding, and 12% reading texts and writing files. One partition is read by one core. | Take text locations from the catalog, and read one partition in several ranges of time. |
| Restore | It is a bulk load without JSON: three logs, three stores and the index. | Ship the store's files and the segments, which is another design. |

The same run under the live load of 12 cores, with the standby on the same 16 cores. No promise was violated, and no request was stale, refused or failed.

| Phase | Query p99, ms | Revocation p99, ms | The standby's lag, median and maximum |
| --- | --- | --- | --- |
| No backup | 7.4 | 8.6 | |
| A full backup, 1.56 s | 31.9 | 51.7 | |
| The 3 s after it, with the schedule's start | 62.7 | 46.9 | |
| A backup every 2 s | 13.9 | 18.8 | 1.2 s, 2.2 s |
| The same, and a restore of the largest organization | 19.3 | 20.0 | 2.8 s, 4.5 s |

The third row is unexplained. The standby then loaded 12 s of changes on the same cores.

| Failover after SIGKILL of the whole primary | Lost | Until a search worked | Greatest lag before |
| --- | --- | --- | --- |
| This benchmark, and an earlier run on 3 nodes | 0.45 s; 1.07 s | 0.09 s; 0.08 s | 4.5 s; 5.0 s |
| The drill, with killed and paused controllers | 0.44 s; 0.70 s | 0.05 s; 0.13 s | 4.0 s; 4.9 s |
| MinIO behind a delay of 100 ms, 10 partitions for each node | 2.12 s | 1.78 s for the promotion | 5.2 s |

These omit the time to notice the failure. The drill fails the primary just after a backup, so the greatest lag is the better estimate of the worst loss.

### What each change gained

Three full backups of 170 MB in a row, on 3 nodes with 2 processors each, under the live load of 6 cores. One run of each.

| Variant | Seconds | Query p99, ms |
| --- | --- | --- |
| Three chunks at a time on each node | 1.07; 0.84; 0.71 | 42.7 |
| With a `pressure.Yielder` | 0.95; 0.89; 0.97 | 21.3 |
| Reading on half of the processors (chosen) | 0.81; 0.81; 0.93 | 14.6 |
| Both | 0.95; 1.06; 0.93 | 12.5 |

One Pebble iterator for all lookups of a page took the store's part from 1.78, 1.25 and 1.18 s to 1.43, 1.08 and 0.99 s for 100,000 documents. That is 8% of a backup, and was dropped.
The first encoding nested two protobuf messages in a state file, and copied each chunk five times. Its replacement was not timed by itself.

## Wrong guesses

- `backup create` took the slot of bases to find out that none was due, so it waited for a running base. The test that blocks a base found that.
- File calls ignored their context. A silent NFS server would have blocked a promotion, and the controller's next term.
- A request that the end of a controller's term had canceled counted as a failure of the storage, and was not retried. A drill under the race detector found that.
- Pruning took the manifests of another repository below `backups/` for its own.

## Tests

Eight planted bugs were each found: no copy of a restored organization, no later erasures, a base without its increments, no resumption, no catch-up at a promotion, connections that outlive their authority,
and a new call and a new record format before finalization. One run of the random drill with 60 rounds, and so 120 killed nodes, ended with equal registers.

Not run: Amazon S3, NFS, IAM roles, separate machines, and more than 30 partitions. At 1,000 partitions, a backup every 2 s extrapolates to 43 million objects a day,
and each increment waits for the slowest of 1,000 uploads. One object for each node, and hedged uploads, would be the next steps.
