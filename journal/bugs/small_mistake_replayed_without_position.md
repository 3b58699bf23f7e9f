# A repaired mistake won again when a relay dropped its position

**Found by** a review of [the earlier fix](k16_replay_without_repair_counts.md).

**Symptom** A cluster imported a put at 1,000, its repair to 8 and a delete at 9. The first line, repeated without `position`, revived the document.

**Cause** The register remembered only the highest discarded version, and obeyed it only if that was implausible, was no removal, and the repair had a position.

**Fix** A register keeps hashes of the last eight writes that replayed repairs have discarded, with their payloads where it has them. A direct write that equals one is a `version_conflict` that names the cause.
An implausible one is `superseded`, as before. Another payload applies.
A repair also records the hashes of the writes that it discards, and its lines carry them as `discarded_hashes`, so a copy that never held the mistake refuses it too.

**Test** `TestImportedMistakeStaysRepairedWithoutItsPosition`, `TestRelayWithoutPositionsRepeatsNoneOfSeveralMistakes`, `TestMistakeThatACopyNeverHeldStaysRepairedWithoutItsPosition`, `TestSourceCanReachADiscardedVersion`.

**Cost** Up to 132 bytes for each such register. A source that jumps to a discarded version with the same payload, or with any if that mistake was overwritten, is refused by a copy, and has to use the next one.
A write at the register's very next version always applies: it is byte for byte what a source that counts has to send.

**Open** A cluster that never held a mistake applies its line if no hash of it has arrived (`unseen_mistake_replayed_without_position`, an expected failure). That is so if an earlier release made the repair, or if the register had merged the mistake into a range:

| | The source had mistakes at | The direct put at 1,010 is | It must |
| --- | --- | --- | --- |
| A | 1,000, 1,010, 1,020, 2,000, 3,000 and 4,000 | The second mistake without its position | Lose |
| B | The same without 1,010 | A correct write, made after the repair | Win |

Both registers hold the range from 1,000 to 1,020 and three writes, so their repairs and feeds are equal. Only a history without a bound could separate all such pairs.

**With repair epochs** The hashes and ranges above are gone, and a [fence](../register-epochs.md) holds only the stuck version. So the put at 1,010 still wins, and the two runs are still equal.
The expected failure became `lower_mistake_revives_deleted_document`, which needs no second cluster. a47f7d4 fails the same steps with its own repair call. A fence for a range that the caller names would
refuse the put in both runs, until it names the epoch. [That is now the rule](../fence-ranges.md).
