# A confirmed repair undoes a delete that 0.1.0 superseded

**Found by** an independent model-run test of backups. It is the open part of [this bug](k1_repair_revives_forgotten_removal.md).

**Symptom** Under 0.1.0, a delete at 9 is `superseded` by a stuck put. After the upgrade and the log's truncation, a repair with a put at 8 is refused. Repeated with `min_stuck_version`, it revives the document.

**Cause** 0.1.0 stored nothing for a superseded write, except its log record. A node retains its last 256 to 512 MiB of those, and none after an erasure. A new replica or a split's child has none.

**Fix** While the leader's log has the record, the repair applies the delete. After that, none is possible:

| | Under 0.1.0 | After the upgrade and the truncation | The document must be |
| --- | --- | --- | --- |
| A | Put at S, then delete at 9 (`superseded`) | Repair of S with a put at 8 and `min_stuck_version` S | Deleted |
| B | Put at S, then put at 8 (`superseded`) | The same request | Live at 8 |

Each superseded write only advances the partition's clock and applied index by the same amount, so the two stores are equal. B must succeed, or a stuck register of 0.1.0 could never be repaired.
So the cluster refuses both until the operator confirms that version 8 is the source's current value, which in A is false.
The same holds on a copy for a write that its lines omit: one that was superseded after the backup, or below a plausible stuck version.

**Test** `k1_delete_superseded_under_old_release`, an expected failure. Its control keeps the log.
