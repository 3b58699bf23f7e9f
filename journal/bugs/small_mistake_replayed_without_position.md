# A repaired mistake won again when a relay dropped its position

**Found by** a review of [the earlier fix](k16_replay_without_repair_counts.md).

**Symptom** A cluster imported a put at 1,000, its repair to 8 and a delete at 9. The first line, repeated without `position`, revived the document.

**Cause** The register remembered only the highest discarded version, and obeyed it only if that was implausible, was no removal, and the repair had a position.

**Fix** A register keeps hashes of the last eight writes that replayed repairs have discarded, with their payloads where it has them. A direct write that equals one is a `version_conflict` that names the cause.
An implausible one is `superseded`, as before. Another payload applies.

**Test** `TestImportedMistakeStaysRepairedWithoutItsPosition`, `TestRelayWithoutPositionsRepeatsNoneOfSeveralMistakes`, `TestSourceCanReachADiscardedVersion`.

**Cost** Up to 66 bytes for each such register. A source that jumps to a discarded version with the same payload is refused, and has to use the next one.
A write at the register's very next version always applies: it is byte for byte what a source that counts has to send.

**Open** A cluster that imported the repair, but never held the mistake, has no hash of it, and applies the line (`unseen_mistake_replayed_without_position`). The feed carries only the repair's versions,
so the line equals a correct write of the source at that version. Carrying the hashes in the feed would decide it, and was not built.
