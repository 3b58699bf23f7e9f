# A restore took a request for each new member

**Found by** an independent model-run test of [the import's order of new members](new_member_passes_refused_revocation.md), which caused it.

**Symptom** A backup that alternated edits, their ACLs and new members restored 5 to 60 times more slowly than with 954f6d7.

**Cause** Each such member ended its batch.

**Fix** Batches are full again, and [the router orders their lines](membership_passes_refused_acl.md), only as far as the stored ACLs require.

**Test** `TestMembersShareTheRequestOfTheACLsBeforeThem`, `TestAlternatingACLsAndMembersTakeTwoStages`.

**Cost** Batches that each have such a member are still written one at a time for its organization. These are seconds for an import, in the second of two runs on a heavily loaded machine.
A round is a `set_acl` after its put, and a membership.

| File | 954f6d7 | Before | After |
| --- | --- | --- | --- |
| 4,000 new documents, each with a round | 0.5 | 16.5 | 0.8 |
| 50,000 new documents, a round for every 25 | 2.6 | 16.1 | 3.7 |
| The same as edits | 2.2 | 16.7 | 4.1 |
| The same as edits, a tenth with a deny | 2.5 | 16.7 | 7.3 |

**Rejected** Sending all of a batch's members in a second request: a put with a deny would pass the addition to its denied group.
