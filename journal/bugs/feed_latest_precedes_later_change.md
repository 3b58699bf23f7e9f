# A change appeared before an earlier page's `latest`

**Found by** an independent model-run test of earlier tests' leads.

**Symptom.** A reader that started at `latest` missed a write after about 1% of the pages.

**Cause.** `latest` was the greatest clock, which the other partitions had not reached.

**Fix.** In a page that is caught up, `latest` is `next`. Any other page closes its partitions up to `latest`.

**Test.** `router.TestNoLaterChangePrecedesLatest`.

**Cost.** A page of several partitions that is not caught up appends one empty record to each partition that is behind.
