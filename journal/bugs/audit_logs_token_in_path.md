# The audit log kept a token that was passed in place of a name

**Found by** not recorded.

**Symptom** A router's log had a valid token that was passed as a generation's name.

**Cause** The path was logged as sent.

**Fix** A segment of the path is replaced if it is the root token or has the cluster's signature. [The same bug in the query](audit_logs_token_in_query.md) has the limits.

**Test** The script, and `TestAuditLogOmitsTokenInPlaceOfName`.

**Cost** One digest for each segment of an audited path.
