# An import from OpenSearch omitted unrefreshed writes

**Found by** an independent model-run test of the connectors.

**Symptom** With a `refresh_interval` of 60 s, an import brought a revoked and a deleted document, 10 s after those writes.

**Cause** Searches see only refreshed segments.

**Fix** The import refreshes the index. A user without that permission waits for the interval, or is refused if it exceeds a minute. On OpenSearch 3.5.0, `include_defaults` does not show the cluster's default interval, so an index without its own is given a minute.

**Test** `cli.TestImportFromOpenSearch/RefreshesFirst` and `TestUserWithoutPermissionWaitsForRefresh`. The refusal of the permission is simulated.

**Cost** Up to 65 s for such a user, and a cluster default above a minute stays undetected for them.
