# A task whose documents had grown crashed the node

**Found by** an independent model-run test of generations.

**Symptom.** After a resume, a pause, larger texts and another resume, the node panicked with `batch is too large`.

**Cause.** A task was sized when planned, but read the newest texts. When its worker died, the node repeated it in its own process.

**Fix.** A task stops at its byte limit, and the remainder becomes further tasks of its round. A unit of a scan leaves its excess to a later pass. A
failed task is halved and repeated in new workers, with a growing delay.

**Test.** `generation.TestTaskStaysWithinItsLimitWhenTextsGrow`, `build.TestUnitStaysWithinItsLimitWhenTextsGrow`, `generation.TestInputOfFailedWorkerNeverRunsInTheNode`.

**Cost.** A document that always kills its worker keeps its organization stale, and its puts refused, until it is deleted or the generation is
dropped. The log names it. Small rounds still run in the node.
