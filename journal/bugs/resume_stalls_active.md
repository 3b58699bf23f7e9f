# Resuming a generation stalled the active generation of a large organization

**Found by** an independent model-run test of generations.

**Symptom.** After a resume with 200 MB of backlog, new writes to that organization were invisible for 14 to 24 s.

**Cause.** Both generations' tasks shared the organization's flow, which is first in, first out.

**Fix.** See [resume_stalls_other_orgs](resume_stalls_other_orgs.md).

**Test.** `generation.TestResumedGenerationSharesNoQueueWithReadyOnes`.

**Cost.** As there.
