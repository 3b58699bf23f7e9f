# The console kept the results of a dropped generation

**Found by** an independent model-run test of the console in Chromium.

**Symptom** They showed as those of its successor with the same name, and looked current without a router.

**Cause** The lists were compared by name, and the panel belonged to no poll.

**Fix** A change of the IDs clears the panel, which turns gray with the generations.

**Test** `console.TestConsoleShowsTrueState/results_of_dropped_generation`.

**Cost** None.
