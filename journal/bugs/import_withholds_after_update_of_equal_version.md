# After an overload, `import` withheld records behind a conflict that did not exist

**Found by** an independent model-run test of the clients and connectors.

**Symptom** A put and an attribute update had one version and equal attributes. After their 429, the import exited with 5, and a new member stayed closed. Withholding had introduced this.

**Cause** The importer compared their whole hashes, which always differ. So does a partition for the `refused_edits` of a `set_acl`.

**Fix** The importer compares only the attributes of such a pair, and omits from `refused_edits` an update that the put includes.

**Test** `TestPutAndUpdateOfOneVersionConflictOnlyByTheirAttributes`.

**Cost** None.
