# Refused bulk revocations raised no critical alert

**Found by** an independent model-run test of operations.

**Symptom** A cut-off router counted bulk requests of `remove_member` under `bulk`, which only a warning selects.

**Cause** It refuses them while it checks the token, before their lines are classified.

**Fix** Such a 503 has the class `unread bulk`, which `GenswitchRevocationsFailing` selects.

**Test** `TestUnreadBulkRequestCountsAsFailedRevocation`.

**Cost** A cut-off router that receives only puts raises that alert too. Puts carry ACLs.
