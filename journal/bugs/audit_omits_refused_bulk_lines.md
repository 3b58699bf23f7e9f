# The audit log omitted refused bulk lines

**Found by** an independent model-run test of permissions.

**Symptom** A token could attempt erasures, resets and repairs through `/v1/bulk` without an entry. Logged lines had no status.

**Cause** Only authorized lines kept their operation, and they were logged before their write.

**Fix** Every line that needs the admin role is logged with its final status and its principal, and also before it runs. A bulk request that is 401 or
403 as a whole is logged too, since its lines are not read.

**Test** `TestAdminLinesAreLoggedWithTheirStatus`.

**Cost** Two entries for each such line that runs.
