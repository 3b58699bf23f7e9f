# `token revoke` logged a valid token

**Found by** an independent model-run test of access and limits.

**Symptom** With a token in place of its ID, two audit entries had that token. A password in the parameter `url` was logged too.

**Cause** The request's URI was logged verbatim, before any validation.

**Fix** `path` has only a well-formed token ID, known parameters, and a URL that `ParseLocation` accepts.

**Test** `TestAuditLogOmitsMisplacedSecrets`.

**Cost** The parameters in `path` are sorted and encoded again.
