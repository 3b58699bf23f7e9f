# The audit log kept a token that was passed in the query

**Found by** a model-run reading of [the previous fix](token_revoke_logs_valid_token.md), and reproduced in a package test.

**Symptom** `DELETE /v1/tokens/ID?descendants=TOKEN` was refused, and the log had the valid token.

**Cause** The log omitted unknown parameters, but kept any value of a known one.

**Fix** It has `invalid` for a value that starts like a token, and for a `descendants` that is no Boolean.

A segment of the path is replaced only if it is the root token or has the cluster's signature, so that no name can hide from the log.

**Test** `TestAuditLogOmitsMisplacedSecrets` and `TestAuditLogOmitsTokenInPlaceOfName`.

**Cost** One digest for each segment of an audited path. Another cluster's token in the path, or the root token in another parameter, is still logged: both are valid names.
