# Frequent increments displaced a nightly chain

**Found by** an independent model-run test of writes and permissions.

**Symptom** After 1,100 increments of one organization, its nightly increment was refused.

**Cause** All backups of one organization count as one chain, so that its token evicts no other's. That chain lost its oldest cut first.

**Fix** From cluster version 2 on, a marker names its parent, and the chain first loses an old increment that another continues. The most recent half is spared, so a repeated increment still finds its parent.

**Test** `cut.TestFrequentIncrementsDisplaceNoOtherBranch`.

**Cost** Over 1,000 full exports of one organization still displace its other chains.
