# Erasure without a stall or a residue

## Problem

In 0.1.0, apply deleted every register of the organization: 380,000 documents stalled the partition's other revocations for 1.3 s. The list of erased organizations was in
the row that every record rewrites, so each one slowed all later writes. And 90 s after an erasure and a restart, its text was still in text files, tables, segments and the log.

## Apply

An erasure is now one row, mirrored in a map. Reads omit the organization, and each node deletes its registers in batches of 1,024.
A range deletion would be as fast and simpler, but keys are ordered by a 64-bit hash of the name, and a collision would erase another organization. The position index is not ordered by organization at all.

| 3 nodes, one partition, busy machine, one run each | 0.1.0 | Now |
| --- | --- | --- |
| CPU for an ACL write, with no erased organization | 1.8 ms | 2.0 ms |
| After 5,000 erasures | 6.1 ms | 1.8 ms |
| Those erasures, CPU seconds | 8.0 | 3.8 |
| Erasing 380,000 documents: longest revocation of another organization | 4.5 s at a load average over 100; 1.3 s in an earlier run | 51 ms |

## Residue

Rewriting only the organization's files is not possible. Nothing records where its superseded texts were, and a node that gave the partition away never learns of the erasure. So a scrub removes
all deleted bytes, and the deletion of a partition requests one too. It starts after a second for each 2 MiB of text, which bounds its average cost whatever the rate of erasures: seconds on a small node,
11 hours for 80 GB (arithmetic, not measured). The request is stored with its time, so restarts do not postpone it.

`TestErasedDataLeavesEveryFile` puts a marker in titles, IDs, attributes and ACLs. The files were clean 13 s after the erasure and a restart, of which 10 s are the retention of superseded texts.

- I had expected a full compaction to be enough for Pebble. The test found the marker in `MANIFEST`, which has the first and last key of former tables. Pebble has no call that rewrites it, and keeps the previous one too.
  With `MaxManifestFileSize` at 1 it rotates once the edits outnumber the tables, so the scrub flushes until the old files are gone.
- Frequent rotation made the existing crash test fail: Pebble creates the marker that names a new manifest before it syncs the directory, so a crash can keep the marker without the file.
  0.1.0 had that window at every start. The store's filesystem now syncs the directory after it creates a manifest.

## Disk errors

EIO from a read is corruption, and the node rejoins with an empty store. EIO from a write only stops the node. Treating both alike is simpler, but a fault of shared storage would then make every node discard good data.
Pebble repeats a failed flush at once, 12,000 times a second. Each failure now waits 100 ms, and any but a full disk or quota fails `Sync`, which used to block for ever.
