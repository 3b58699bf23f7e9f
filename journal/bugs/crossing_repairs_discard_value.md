# Two clusters' repairs discarded a correct value without a report

**Found by** a model-run random test of three clusters that exchange backups.

**Symptom** Two clusters had each repaired one register, at least one with its own version as `min_stuck_version`. An import then dropped the other cluster's later write, or left a copy
with no value at all, and exited with 0. If the register was a membership of a denied group, that member could read.

**Cause** A line in the interval of a repair that it lacks is void, and is reported if its position follows that repair. But a line that also brought a repair had already replaced
that position with its own, so it never followed it. Nor was the value reported that such a line discards without replacing it.

**Fix** The line is compared with the position from before it, and the discarded value is reported unless it has `stuck_version`. Only `lost_version` changes, which replicas neither store nor compare.

**Test** `TestWriteThatBringsARepairAndIsVoidedByAnEarlierOneIsReported`, `TestRepairsThatDiscardEachOthersValuesAreReported`, `TestValueThatTheRepairOfAVoidMistakeDiscardsIsReported`.
`TestRecordsOfVersion3KeepTheirOutcomes` compares results and the store with cf48923.

**Differential test** It ran seeded histories under the rules of cf48923 and under each candidate, and was not kept. A history had 20 correct writes, mistakes, repairs and imports, on any of three clusters,
without attribute updates. With this fix and [the report of spared removals](former_primary_backup_undoes_repair.md), no value differed in 45,000 histories, and 424 imports that silently left a correct write out of effect reported it.

**Cost** 151 imports that left the correct value also had a report. A mistake that another cluster made inside the interval after the repair looks like a correct write, as it already did in a line without a repair.

**Open** The value is still lost (`crossing_repairs_discard_value`, an expected failure). A register stores the position of only its last repair, so a repeated import does not report it again,
nor is a line reported that precedes that repair, or has a `stuck_version`. 75 silent losses remained, 73 of them in the histories with mistakes only a few versions ahead.

**Failed attempts** Of two values that discard each other, either can be the mistake. In 9,000 histories, keeping the higher one saved 2 values and replaced 10 correct ones with mistakes.
Keeping the lower one saved 7 and replaced 4.

**Rejected** Keeping a value that both clusters have saved 2 and replaced none. It leaves the other cases, and needs a new record format version for every cluster.
