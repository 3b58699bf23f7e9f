# Backups as consistent cuts

## The problem

An export copied the change feed. For a split organization it promised only "no access that never existed", by classifying concurrent membership writes as grants or revocations.
Its position was a timestamp, so [restored disks went unnoticed](bugs/export_continues_after_restore_of_all_disks.md). One organization was one serial reader. And the feed has
writes, while a restore that never merges needs whole register states.

## Finding one instant

Only the chosen options were built, so the others have no numbers.

| Option | Verdict |
| --- | --- |
| One hybrid timestamp for all partitions | Unsafe: clients carry no timestamp between requests, and clocks are skewed. |
| The leader delays writes, and a change of leader fails the cut | Proposals that wait for room in the log pass the marker, so it must drain them first, which adds a commit to every hold. With hundreds of partitions, some leader is usually changing. |
| Apply writes, but delay their acknowledgements | A client can read such a write and act on it. |
| **The hold is replicated state, and apply refuses writes** | Chosen. It needs no drain and outlasts leaders. A write that was in flight enters the log twice. Without a hold, a write pays one atomic load and one length check. |

The timeout is on the leader's own clock, and only sets a flag in the write's record, so no clock decides consistency. A write waits for one hold at most, and before admission,
since it would otherwise occupy the node's capacity for permission changes. A model-run review of the design found both rules missing from my first version.

Each split organization is cut by itself. Cutting runs of adjacent partitions, as the feed does, would join neighbouring organizations into one attempt.

## Pinning little

Pinning at the start would retain hours of replaced data in a large export, and one erasure's scrub would restart it. Reading in position order avoids both: a write moves its register past every
cursor, so whatever was read earlier stays valid under a later cut. The bulk is read without a snapshot, and a lost snapshot costs one more marker. The price is that a register can appear twice.

## Remembering parents

Storing the cut's ID with its marker is not enough. Disks restored to between two attempts have the ID, but not the writes that the second attempt exported. So a separate record seals the attempt
that was read. "The last N cuts" would let a standby's increments evict the nightly backup's parent, so the longest chain forgets first.

## A read under a hold

A read of a split organization's document [starved](bugs/document_read_starves_under_changes.md) if the document and its reader's access changed in every round trip. After two rounds it now holds
that document's key. It does not hold the memberships, which would delay every revocation of the organization. The read still compares timestamps, so the hold decides only whether it ends.

## Measurements

One machine with 32 cores, shared with other work at load averages of 30 to 125, so compare only within a row. Three nodes, 12 partitions, one router, and 100,000 generated
documents of 4 kB (415 MB) exported to standard output. The two versions ran alternately.

| Export | a47f7d4 | Cuts |
| --- | --- | --- |
| One organization over 12 partitions | 21.3, 15.2, 15.1 s | 2.4, 2.8, 1.9 s |
| 200 organizations | 2.3, 2.4, 3.3 s | 2.8, 3.0, 4.1 s |
| The same at a load average of 125 | 5.7, 6.1, 5.5, 6.4, 5.4 s | 6.9, 7.7, 6.2, 6.4, 6.8 s |
| 3 documents | 0.13, 0.11, 0.11 s | 0.15, 0.11, 0.11 s |
| An empty increment of 200 organizations | 0.09, 0.09, 0.10 s | 0.12, 0.14, 0.12 s |

**Many small organizations export about 20% more slowly.** I guessed that the router's second pass over each line's JSON was the cause, and removed it; the ratio did not change.
Neither did it with the clusters loaded in the other order. Total CPU time was 13.4 to 18.3 s before and 13.0 to 20.1 s after. The remaining guess, untested: a page is now formatted
completely before it is sent, where the feed streams it.

200 ACL revocations a second were sent to an organization over 12 partitions, for 7 s at a time, while increments ran back to back:

| Other writes | p99 without exports | p99 with exports | Exports in 7 s | Slowest revocation with exports |
| --- | --- | --- | --- | --- |
| None | 28, 25, 8 ms | 49, 20, 26 ms | 69, 79, 69 | 89 ms |
| 16 bulk writers, 4,100 to 6,600 puts/s | 167, 131, 102 ms | 131, 76, 96 ms | 23, 33, 28 | 186 ms |

With 1,024 partitions on five nodes, 512 of them for one organization of 20,000 documents, a full export took 5.8, 5.1 and 3.9 s under one bulk writer (revocations: p99 109 ms), and 7.6, 8.6 and 9.1 s
while the nodes were restarted in turn (p99 256 ms, at most 565 ms). More partitions were not run.

## Tests that can fail

The simulation in `router/cut` takes 600 backups. Without the confirmation, 21 were no prefix of the writes, and with an early release 290. On real processes, a planted early release was found in only two runs
of three, also with one delayed link. With two different delays it was found in all three, by the second backup.
