# A standby that repaired a mistake from before the upgrade ignored later revocations

**Found by** an independent model-run test of repairs across upgrades.

**Symptom** A mistaken version reached only a standby, before its upgrade or from a backup. After a repair that named only the stuck version, the primary's
deletes and revocations were `superseded` on import, silently if they preceded the repair.

**Cause** Older backups of such a register may have other mistakes, so `planRepair` recorded an interval from the version of the repair's write, whatever
the operator had named. That interval holds every version that the primary will ever write.

**Fix** The interval holds the named versions and the implausible ones, and has the version of the repair's write as `min_unknown_version`, which the feed carries to copies.
A line below the interval that follows the
repair and is nearer to the register's version than to the stuck one competes by version. The register's version rises with each import, so a standby follows its primary up to the
interval. Any other line that would win has `lost_version`; the API's reference said which of them applied. [Epochs](../register-epochs.md) have since replaced this rule.

**Test** `TestRepairOfUnknownHistoryAdmitsLaterWritesOfThePrimary` and `TestRepairOfUnknownHistoryReportsUndecidableWrites`.
`TestRestoreDiscardsAnEarlierMistakeThatTheRepairDidNotKnow` guards what the wide interval was for.

**Cost** A primary's write from before the repair makes `import` exit with 5, even if it is a delete that applies. So does a later ACL in a full backup, once, because
the document's older put carries it too. The narrower interval also let [a copy spread a mistake](copy_spreads_unnamed_mistake.md) that the operator had not named.

**Failed attempts** With a flag in place of `min_unknown_version`, a restore compared an earlier mistake with the version of the line that carried the repair, which can be a
mistake itself. `TestRandomHistoriesAcrossUpgrades` showed that with 240 seeds.
