# Resuming a generation stalled the active generation of other organizations

**Found by** an independent model-run test of generations.

**Symptom.** After a resume with backlogs in 5,000 organizations, another organization's writes were invisible for over 20 s, and its puts got 429.

**Cause.** All parked rounds entered the queue of the active generation's rounds at once.

**Fix.** A generation that is not ready has its own classes of rounds and tasks. In the others, a flow is an organization in one generation. That also
covers a build's first round after an import.

**Test.** `generation.TestResumedGenerationSharesNoQueueWithReadyOnes`.

**Cost.** A catch-up can start one more worker for each core. Its small rounds use half of the cores.
