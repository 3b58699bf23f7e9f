# An import from OpenSearch assumed the cluster's refresh interval

**Found by** reading, with [the first fix](opensearch_import_reads_unrefreshed_state.md).

**Symptom** Without the permission to refresh, the import waited for a minute. With a longer default, it would miss revocations.

**Cause** An index's settings omit the cluster's default.

**Fix** Such a user is refused unless the index sets its own interval. The error names both remedies.

**Test** `TestUserWithoutPermissionWaitsForRefresh`. The refusal of the permission is simulated.

**Cost** A user who may only read needs one more permission or setting, even if the default is short.
