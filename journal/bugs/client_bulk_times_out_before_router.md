# `WriteBulk` never finished a request that took a router over 60 s

**Found by** an independent model-run test of the clients and connectors.

**Symptom** Each attempt for 26 MiB of alternating lines ended after 60 s, and started again at line 1.

**Cause** A router allows more time for a large body than the client did.

**Fix** The default timeout of an attempt grows by 4 s for each MiB.

**Test** `TestAttemptOutlastsTheRoutersTimeoutsForALargeBody`, `TestDefaultClientFinishesBulkRequestThatReachesTheRoutersDeadline`.

**Cost** A silent router is noticed later during a large request.
