# A qrels file within its limit got 413

**Found by** an independent model-run test of generations.

**Symptom** A file of 30 MiB failed, although the documented limit is 64 MiB.

**Cause** Grades of 0, which affect no measure, were sent in a request that is limited to 16 MiB.

**Fix** They are left out. If the rest exceeds 16 MiB, the command says so when it reads the files, and not after a build. Splitting the request was not built.

**Test** `cli.TestOnlyRelevantJudgmentsCountTowardTheRequestLimit`.

**Cost** None.
