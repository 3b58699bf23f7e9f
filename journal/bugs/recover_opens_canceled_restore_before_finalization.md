# Before the finalization, `recover` opened a canceled restore

**Found by** an independent model-run check of the restore fixes.

**Symptom** That of [the same bug at version 2](recover_opens_canceled_restore.md), in an upgraded cluster at version 1.

**Cause** The first fix changed the stored state of partitions, which replicas of 5489277e would not follow. It was therefore taken to need version 2.

**Fix** Both releases open a scope only if a configuration lists its restore as ended, so the controller can keep it closed without a new field. A recovery removes the ends
without a `RestoreEnd` from the configuration, and then gives each closed scope a new restore, as at version 2. A recovered partition has a leader before that map is committed,
so its leader refuses an earlier configuration with such an end. `Restore.is_recovered` is deleted, because a leader of 5489277e refuses a configuration with an unknown field.

A refusal by `recover` was rejected: the finalization needs a majority, so the cluster could never be recovered.

**Test** `control.TestRecoveryOmitsUnconditionalEndsOfRestores`, `replica.TestRecoveredPartitionRefusesEarlierUnconditionalEnd`, and the case of this name.

**Cost** A survivor that has missed only the last record of an activation needs `restore activate`. A survivor that still runs 5489277e behaves as that release does if it becomes the controller.
Under a new controller it stays closed, and its new restore is listed only after its upgrade and a repeated `recover`.
