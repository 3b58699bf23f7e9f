# A waiting router ignored a corrected cluster ID

**Found by** an independent model-run test of other tests' leads.

**Symptom** After the correction of `cluster-id`, the router still answered 503 with the old ID.

**Cause** The first ID that was read was final.

**Fix** An ID is final only with the process's data or its first map. Until then, each failed poll reads the file again. A successful handshake would be too early, since empty nodes with one wrong ID reach each other.

**Test** `TestOneSeedOfTheClusterInTheCredentialsSuffices`.

**Cost** None.
