# A restore revived revoked tokens

**Found by** an independent model-run test of permissions.

**Symptom** In a cluster restored with the same credentials, a revoked admin token worked, and could be neither listed nor revoked.

**Cause** A token without a record passed if its map version was above the router's, and a new cluster counts from 1.

**Fix** Claims hold the cluster ID, and only a token of this cluster may be newer than the map. Tokens of earlier versions have none, and work through
their records.

**Test** `TestTokenWithoutRecordMustNameTheCluster`, `TestTokenOfAnotherClusterIsRefused`.

**Cost** Tokens are 12 characters longer.
