# The feeder's upgrade put pending revocations last

**Found by** an independent model-run test of the clients.

**Symptom** Agents who were removed just before upgrade.sql found tickets created after it, and private comments stayed visible for the whole resend.

**Cause** The script dropped the outbox, and its keys returned only as backfill.

**Fix** It alters the table, and adds a revocation for each pending change. That of a document delays new members of all teams, since its former team is unknown.

**Test** `TestUpgradeSendsPendingRevocationsFirst`, which starts from the outbox of 6ac343d.

**Cost** A document with a pending change is hidden until its put.
