# `GenswitchBuildStalled` did not fire under edits

**Found by** an independent model-run test of monitoring.

**Symptom.** The alert stayed silent for a build that was stalled on one partition, while a finished partition took edits.

**Cause.** After its scan, a replica reported its current size as its progress, so each edit changed the ratio.

**Fix.** A running build reports the size at its snapshot until it is ready.

**Test.** `generation.TestEditsDoNotChangeTheProgressOfABuild`.

**Cost.** None.
