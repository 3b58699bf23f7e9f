# A gateway's 404 pruned a backup within `--keep`

**Found by** an independent model-run test of open leads.

**Symptom** One plain-text 404 for a manifest made `prune --keep 168h` delete a backup that was seconds old.

**Cause** minio-go reports every 404 as `NoSuchKey`, which counts as damage, and the search for the oldest kept backup skipped damaged manifests whatever their age.

**Fix** A 404 without an S3 error counts only if a listing confirms it. An unreadable manifest is old only if a later, intact one is; otherwise its chain is taken to start where that of its last intact predecessor does.

**Test** `repository.TestBucketsKeepTheirContractOnFaultyStorage`, and `backup.TestPruningNeedsEvidenceOfAge`, which damages every subset of five manifests.

**Cost** A damaged manifest can keep one more chain until the next backup is old.
