# One stalled listing stopped all backups

**Found by** an independent model-run test that followed a design review.

**Symptom** A listing whose body never ended held the repository's backup slot, and the schedule showed no failure.

**Cause** Listings were the only requests without a timeout.

**Fix** Each page has the timeout of 45 s, which excludes the caller's work. The next page starts after the last key, so a failed one can be repeated.

**Test** `repository.TestBucketsKeepTheirContractOnFaultyStorage`.

**Cost** None.
