# A bulk request had no overall timeout

**Found by** a model-run test of overload.

**Symptom.** A request that deleted and revived documents with wide ACLs ran for as long as its lines needed. A client that timed out learned no line's outcome.

**Cause.** Only each record had a timeout, and a node shortens a record to as little as one such line.

**Fix.** A request starts no record after 30 s plus 2 s for each MiB. The remaining lines get 429, so a retry continues with them. Running records finish, and erasures keep their own timeout.

**Test.** `router.TestBulkRequestRefusesItsLinesAfterItsTimeout`.

**Cost.** A request that is slower than that needs a retry, also on an idle cluster.

**Failed attempts.** On paper: a constant 10 s would refuse most of a request of a million short lines, whose records a partition commits one after another.
