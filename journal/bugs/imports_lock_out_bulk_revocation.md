# Two organizations' ACL imports locked out a third's bulk revocation

**Found by** an independent model-run test of overload.

**Symptom** All 53 attempts of a request with 30,000 `remove_member` lines got 429, while 58% of the imports' requests succeeded.

**Cause** An admitted request reserves more bytes once it knows its lines, and cannot wait for them. The floods' waiters had taken every free byte.
Chunked bodies and large responses grow the same way.

**Fix** A request may exceed the capacity if several requests of another organization hold over twice as much as its own organization's other
requests. The excess has its own account, so it blocks no admission. A refusal by a node also no longer lowers an organization's limit of large
permission requests, and a small chunked one counts as small.

**Test** `admission.TestRequestGrowsBesideFloodsThatHoldAllBytes`, `router.TestRefusedBatchOfPermissionChangesLowersNoLimit`,
`router.TestSmallChunkedRevocationNeedsNoBulkCapacity`.

**Cost** A class can hold 1.75 times its bytes.
