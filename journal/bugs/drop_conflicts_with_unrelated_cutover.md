# A cutover refused the drop of an unrelated generation

**Found by** chaos seed 91034, after the fix for [late drops](refused_drop_applies_later.md), which caused it.

**Symptom.** The drop of a generation that was never in the route got `epoch_conflict`, because it overlapped a cutover between two others.

**Cause.** A drop or a pause conflicted with every change of the epoch.

**Fix.** A command's record lists the generations that the route named before or after it, and only those conflict.

**Test.** `control.TestDropConflictsOnlyWithSwitchesOfItsGeneration`.

**Cost.** Six numbers in the record of each switch.
