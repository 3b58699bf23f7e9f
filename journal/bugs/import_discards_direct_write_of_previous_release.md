# An import discarded a direct write from before the upgrade

**Found by** an independent model-run test of the repair fixes.

**Symptom** An imported repair of an earlier release silently discarded an ACL that was narrowed a month later. A reset of 0.1.0 did so to any write. Conversely, a standby kept the first of two mistakes (upgraded_standby_keeps_first_mistake).

**Cause** 0.1.0 did not mark replayed writes, and the next release stored a first direct write in the same bytes. The rule that guessed the origin looked at the line's version, not at the write's, and reported nothing.

**Fix** Such a write is discarded only at a named stuck version, or if it is no removal and its version has another unit than the line's (`isImplausibleVersion`). Every guess, either way, gives `lost_version`.

**Test** `TestLegacyRepairKeepsAPlausibleWriteFromBeforeTheUpgrade`, `TestRepairReachesAnEarlierMistakeOfAnUpgradedStandby`, `TestRandomHistoriesAcrossUpgrades`.

**Cost** A standby that imported a mistake under 0.1.0 gets exit code 5 once, unless the repair names that version. After a mistake of hours in a timestamp, it needs its own repair.

**Failed attempts** Trusting the flag of record version 1 was considered. A row does not tell which release wrote it.
