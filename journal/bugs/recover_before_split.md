# `recover` could not use a replica from before a split

**Found by** an independent model-run test of the operator's commands. This entry also covers `recover_missed_split`.

**Symptom.** If the child survived elsewhere, the parent kept its old range, and no configuration was ever delivered again. If not, the command refused for ever.

**Cause.** It compared neither ranges nor splits.

**Fix.** The command splits a survivor that is wider than the map, from its end. If the child survives, the record has no voters, and only deletes the keys. Otherwise the map first gives the child a new ID, since survivors can hold a tombstone under the old one, and the report names it.

**Test.** `node.TestRecoveryRepeatsSplitThatSurvivorMissed` and `TestRecoveryCutsWideSurvivorFromItsEnd`.

**Cost.** An empty replica under the child's former ID stays on its node, unused. One case is open: if a later replica of the parent survives too, the parent continues from that one, and the command still refuses a child without a survivor. Taking the keys from the older replica needs a split outside any log.
