# `org repair` dropped parts of its input

**Found by** an independent model-run test of backups.

**Symptom** A second line, `"acl": null`, a put's `allow` and a repeated `deny` were ignored, with exit code 0.

**Cause** The command decoded one value and encoded it again.

**Fix** It requires a single JSON object and sends it verbatim, so the router validates it.

**Test** `TestRepairCommandSendsOneLineVerbatim`.

**Cost** An unknown field is refused by the router, with exit code 3 instead of 2.
