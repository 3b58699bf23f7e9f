# Tokens of 0.1.0 survive `token revoke --descendants`

**Found by** independent model-run tests of backups and of permissions.

**Symptom** A token that the revoked one created under 0.1.0 stays valid. The command lists it, and exits with 5.

**Cause** 0.1.0 recorded no creator.

**Fix** Open: no fix is possible. [The link cannot be recovered](descendants_of_old_token_stay_valid.md), and revoking every candidate would cut off unrelated clients.

**Test** The script, an expected failure. Its control creates both tokens after the upgrade.
