# A restore replaces state, and never merges

## The problem

At a47f7d4, a restore was an `import`: the backup's lines went through the write API and competed by version with whatever the target had. A repair lowers a version, so
each line carried a description of its repairs, and the target guessed which of its own writes they covered. Eight known issues came from merging two histories that way.
A ninth was a leak: the target answered during the import, and [some increments have no safe order](bugs/import_exposes_old_text_until_its_end.md). The tenth was the price
of ordering them anyway: 6,000 lines that alternate tickets and members took 26 to 34 s.

The rule now is that an organization has one writable history. All ten cases need a trigger that it refuses.

## Decisions

Only the chosen options were built. The others were rejected by argument.

| Question | Options | Choice |
| --- | --- | --- |
| Who keeps the restore's state? | The command, with a checkpoint file; records that the command sends to each partition; the configuration. | The configuration. Its delivery, splits and snapshots existed already, and a promotion must work after the command has died. |
| When is the target known to be empty? | Check and then close, which loses a write between them. Close and then check, so that a mistaken command stops a live cluster. | Check first, and let each partition close only if it is still empty when it applies the record. A lost race cancels the restore. |
| How does the later line win in parallel? | A file and line number in each register. The first store format had that: up to four pairs for each document, and no way to tell a retry from a new line when counting. | Streams, with one highest index for each in a partition. That also gives exact counts, and resumption without a file. The client must keep a register in one stream. |
| How does a standby survive half an increment? | An undo log, or staging. Both write an increment twice. Staging the full backup too would write 6 TB twice. | Stage increments, since discarding them is one range deletion. Install the first backup directly, and delete its registers if it is abandoned. |
| What does an erasure do? | Stage it as a row, which a split leaves in one child. Apply it on receipt, so that a damaged pipe erases for ever. | Keep it in the partition's progress, which both children copy, until the commit. |
| What do the feed and a cut do with an organization in mid-restore? | Include it, and export grants without their denies. Skip it, and lose its positions. Give every register a new position at activation, in a second pass over all of them. | Refuse both until the restore ends. **This is a real cost:** a reader of the whole cluster's feed waits that long. The second pass would remove most of the wait. |
| Is activation implicit? | `restore` activates unless it has `--standby`. | Explicit. A forgotten flag in a standby's script would otherwise promote it irreversibly. |
| Do files of earlier releases get fences? | Derive one from the version that a reset replaces. | No. The state would depend on which backups were taken, and differ from an upgraded directory's. So a repeated mistake wins again there, as it did in the source. a47f7d4 refused it in a copy that had imported both the mistake and its repair. |

## Wrong guesses

- The first design opened a scope when the configuration no longer had its restore. `recover` can give an older map the highest revision, which would have opened half a
  backup. A scope now opens only if a configuration names the restore as ended, and a new restore takes over one that was lost.
- A final `reset_*` of an old file was to install a closed register. Nobody has a token for that, so later puts would have stayed hidden. Content and ACLs are installed empty
  and open, which shows nothing. Only a membership is closed, until its next write.
- `genswitch up` waited for the change feed, and so could not have restarted a standby.
- The first two archives of a47f7d4 lacked repairs in their log tail: an erasure's scrub had truncated the log. The erasure is now the last write.
- Sixteen streams of 1 MiB took 125 to 137 CPU seconds where the import took 107 to 113, probably because small records are indexed by each replica instead of once. Eight of 2 MiB removed the difference.

## Measurements

Three nodes and two routers on one machine of 32 cores, which other work loaded heavily (load average 38 to 43 for the last row, 69 to 91 for the others). Both sides read the same
file of a47f7d4 into an empty cluster, alternately. Seconds, with the servers' CPU seconds in parentheses:

| File | `import` of a47f7d4 | `restore --activate` |
| --- | --- | --- |
| 178 documents | 0.25, 0.19, 0.27 | 0.50, 0.40, 0.37 |
| 2,000 tickets, each with an ACL and a new member | 34.3, 31.5, 25.8 | 0.47, 0.55, 0.74 |
| 200,000 documents in 200 organizations, 147 MB of zstd | 11.5 (96), 9.5 (105), 8.1 (105) | 8.7 (108), 8.7 (97), 8.1 (109) |

The first two rows used sixteen streams. A small restore is about 0.2 s slower, for its phases. A large one is no faster within the noise. As one increment of a standby, the
200,000 documents took 11.7 s in a single run, and the activation 0.08 s.

## Tests

`TestRestoreHoldsItsLastCompleteBackupUnderSplitsSnapshotsAndLateRecords` and the four tests beside it were run against 13 planted bugs, such as no deduplication, no staging, and
a child that inherits counts or loses staged erasures. They found 12 at first. The miss was a snapshot without staged lines, because the test restored it over the rows that it
should have brought. The test now deletes those first, and finds all 13.
