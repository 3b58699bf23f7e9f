# Suspected losses that are no bugs, or that have no fix

A model-run reading of the journal listed these as possible losses or leaks.

## Checked, and safe

| Suspicion | Check |
| --- | --- |
| A proof omits a voter whose promotion no reply knows as committed. | The barrier's model asked every voter of the true membership. Its proof now knows only the commits that the replies name, and takes only those voters' logs. All six scenarios stay safe, and a proof that keeps its own membership gives a stale read. The reason: a quorum without the old voters exists only after the second entry of a change, whose append tells an old majority that the first is committed. |
| A new leader checks a token before it has applied the revocation. | `TestFirstTokenCheckOfTermWaitsForCommittedRevocation` holds the revocation committed but unapplied. It fails without the barrier. |
| Pebble marks `DisableWAL` as untested. | Nothing new was run. [The review of its source](library-review.md) and the store's crash tests remain the evidence. |

## No fix

| Failure | Why |
| --- | --- |
| All disks are restored across a reboot, and every router has restarted. A token that was revoked after the copy works again (`restored_disks_revive_token`). | Every process then has exactly the state that a power loss before the revocation leaves, in which the token must work. With one later map left, the revocation is kept, as the case's control shows. |
| Two recoveries start from the same old disks, and most clocks are set back between them. | The second has no trace of the first, so only a clock can order them. Then the first counts as the later one. `--keep-history` overrides that. Not run. |
| A row of a replica's store changes without a record, with valid checksums. The replica answers from it until the next audit. | No disk fault writes valid checksums, so this takes a bit flip in memory, a defect, or another writer, which the fault model excludes. [See below](#a-row-that-changes-without-a-record). |

## A row that changes without a record

`changed_row_returns_revoked_document` shows it on the real programs. It replaces a user's name in a stopped node's table, and computes the block's checksum again. The revoked user then finds the ticket.
Its control makes the same change without the checksum, as a disk would, and nothing leaks. So the case needs a writer that knows the format, which the fault model excludes. **It stays open.**

| Option | Verdict |
| --- | --- |
| Check the parity's page checksums at each start | It would pass the script, and find nothing that Pebble's checksums miss: such a writer can replace both. |
| Store a running sum of the rows, and compare it at each load | It finds this script's change, but neither a defect in apply, which would update the sum, nor a change in memory. Each split, erasure, restore and repair needs a rule for it. A mistake in one would make all three replicas discard their data at the same restart. |
| Audit a replica before it answers after a start | Each restart would wait for full scans on two other nodes, and a partition with a dead voter could not decide. A change in a running process stays unseen. |
| Let two replicas answer each search | The only option that covers every cause on one replica, at twice the cost of searches. |

## Outages that stay

Each has a script on the real programs, as an expected failure whose control passes.

| Failure | Why |
| --- | --- |
| A replica that missed a split does not catch up while no replica of the other half runs (`missed_split_waits_for_descendant`). | It is then the last copy of those keys, and the parent's snapshot would delete them. It does [learn of erasures](bugs/last_copy_keeps_erased_data.md) now. |
| Reads wait for a stalled leader, or an election, if one follower lacks a committed entry (`read_waits_for_election`: 0.9 to 1.3 s). | No answer may reflect an entry before a majority has applied it, and none may omit it, since the leader may have acknowledged it. The election, after 0.8 to 1.6 s, is how the other follower becomes able to send it. A follower that only lags delays nothing: the leader must stall before the other one learns that a majority has applied the entry. |
| Two nodes return to their volumes together (`two_volumes_return_together`). | [That is the loss of two disks](bugs/volumes_return_after_replacement.md). |
| Table damage beyond the parity, while another node is down (`large_table_damage_stops_partition`). | One disk has lost data and one is absent, so the third may lack an acknowledged write. More parity only moves the limit. |
| With five voters, a member whose token holder was removed waits for its replacement (`removed_token_holder_stops_control_group`). | A majority without both could have committed anything, and a copy of the disk may have used the token. Its leader replaces it after 10 s, so this stops a group only if two more voters are down. |
| A freed ballast is taken by another program (`taken_ballast_delays_erasure`), or a user quota is exceeded (not run). | A node cannot reserve space against other programs once it has to write, and `statfs` does not report user quotas. No fix was attempted. A ballast that is too small was not tried either. |

## Leads that did not hold

| Lead | Check |
| --- | --- |
| A follower that cannot connect to its leader stays behind, unverified by the gate. | Six nodes, with that link cut in either direction or both, one run each: after a build and a cutover, all replicas had equal applied indexes. [Appends use either link](bugs/one_way_link_stops_partition_after_large_write.md), and [the leader yields](bugs/unreachable_leader_keeps_partitions.md). |
| Restarts under 30 s apart grow the store. | By reading: each replay writes second copies of texts, and the first collection comes after 30 s. Under twice the reserve, [a start removes them](bugs/log_replay_uses_up_disk_reserve.md), so the growth stops no write. |
| After an upgrade under the reserve, replicas stay `indexing`. | Reproduced from two earlier releases, with 200 MiB free. Both generations answer, from memory. The state holds until their segments are on disk, so `cluster --check` rightly fails: a restart would index everything again. |
| Under the reserve, heap segments exceed their plan. | By reading: they are bounded at four times the plan, where rounds stop. |
| Overlapping drops log errors. | By reading: two deletions meet in one directory, and the failed one is repeated. |
