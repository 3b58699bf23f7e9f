# A snapshot's recipient never caught up while its sender wrote over 2 GiB

**Found by** the model that [built the change log](../change-log.md), by reading. Reproduced in a Go test only, with small segments.

**Symptom** The leader truncated the entries after its snapshot during the transfer, so the recipient needed another snapshot, and the same could happen again.

**Cause** The log kept entries for followers only up to four times its normal length, whatever the size of the snapshot.

**Fix** Beyond that length, a group keeps those entries while they are at most twice the bytes that it has sent of the snapshot. If the link is faster than the group's writes, they are less than once that.
The allowance ends when the recipient has caught up or is silent, and when the disk is too full for bulk writes. Retention without a limit was rejected: a recipient that can never catch up would fill the disk.

**Test** `TestRecipientNeedsOneSnapshotAlthoughTheLogPassesItsLimitMeanwhile`.

**Cost** A compaction copies at most a quarter of what it releases, so the log can grow to about eight times the snapshots that its node is sending.
