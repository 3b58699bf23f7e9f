# An organization's increment of a cluster's export could not be restored

**Found by** an independent model-run test of writes and permissions.

**Symptom** `export --org --after` succeeded, and `restore --org` refused the chain.

**Cause** A file's scope had to equal its parent's.

**Fix** It must cover the restore's target instead, in the command and in the cluster. So existing files restore.

**Test** `e2e.TestPipedChainResumesAndMayEndWithOneOrganization`.

**Cost** None.
