# An import undid newer writes of a register that was once repaired

**Found by** an independent model-run test of backups, and by one of request histories (`replay_of_old_repair_discards_writes`).

**Symptom** With timestamps as versions, importing any later backup removed the target's newer delete, ACL or member removal.

**Cause** A repair carried only the midpoint between its version and the stuck one, and the importing cluster discarded everything above that. Correct versions pass the midpoint in time.

**Fix** A repair is a count and an interval of versions. Registers and feed lines carry their set of repairs. A replayed write is void only inside the interval of a repair that its line lacks,
and a replayed repair discards no direct write. A later repair whose interval contains an earlier one replaces it in the set, and above 100 the nearest two are joined.

**Test** `TestReplayedRepairKeepsNewerDirectWrites`, and `TestRandomHistoriesOfRepairsAndReplays`, which runs 1,800 seeded histories of one register on three copies.

**Cost** A cluster that got the mistaken write directly needs its own repair. The rules of record formats 0 and 1 stay, in the store's `legacy_*.go`, since their outcomes enter the digest.

**Failed attempts** The random histories found two faults in the first draft: a repair that lost to a delete was not remembered, and the line of an attribute update could lose a put without a report.
