# An unsorted listing made an older backup the latest

**Found by** an independent model-run test that followed a design review.

**Symptom** On storage that lists keys in hash order, `restore` opened backup 2 of 3 with exit code 0.

**Cause** The bucket promised ascending names, and never checked. Its callers stop early.

**Fix** It checks the order of each page before it yields a name. If the first page is unsorted, it reads and sorts the whole listing. Refusing such storage would have disabled existing repositories.

**Test** `repository.TestBucketsKeepTheirContractOnFaultyStorage`.

**Cost** On such storage, finding the latest backup lists all of them. A service that sorts only its first 1,000 keys is an error only for callers that read further.
