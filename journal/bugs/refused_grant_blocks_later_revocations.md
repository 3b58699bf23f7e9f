# Revocations were refused together with a replayed grant

**Found by** an independent model-run test of [the refusal of grants behind refused edits](import_grant_passes_refused_redaction.md), which caused it. This entry also covers `replayed_revocation_refused_behind_edit`.

**Symptom** On a standby with a low disk, one refused grant gave 429 to the deletes and revocations after line 50,000 of its request.
Of 600 lines that each removed one user from an ACL of 1,000, 212 got 429 as grants.

**Cause** The router took the grant's 429 for a partition that refuses permission changes. A node compared only 4 MiB of ACLs, and the router took the others for grants.

**Fix** A refused grant is no failure of its partition. The node returns how many ACLs remain, and the router asks again for those.

**Test** `TestRefusedGrantDoesNotFailLaterWindows`, `TestComparisonOfACLsContinuesAfterAPartialReply`, `TestComparisonOfACLsCountsThosePastItsLimit`.

**Cost** The comparisons still share a timeout of 2 s. The lines that remain then get 429, and a retry of those gets further.
