# An object without `Content-Length` read as damaged

**Found by** an independent model-run test of open leads.

**Symptom** `verify` reported an intact repository as damaged.

**Cause** The bucket read as many bytes as the header stated, so none.

**Fix** It reads the body to its end, up to the limit of an object, and repeats a broken read twice.

**Test** `repository.TestBucketsKeepTheirContractOnFaultyStorage`.

**Cost** None.
