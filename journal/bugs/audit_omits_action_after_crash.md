# An admin action had no audit entry after a crash

**Found by** an independent model-run test of permissions.

**Symptom** A router that was killed during a revocation left the token revoked, and no entry.

**Cause** The only entry was written after the handler.

**Fix** `admin action started` precedes every audited request other than a `GET`.

**Test** `TestAdminActionIsLoggedBeforeItRuns`.

**Cost** Two entries for each such request.
