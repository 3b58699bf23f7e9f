# A damaged segment failed a cutover with a false diagnosis

**Found by** an independent model-run test of the core.

**Symptom** After one flipped bit on one replica, the gate reported intact documents as deleted or superseded. An audit raised its alert for the same reason.

**Cause** The comparison took a failed checksum for a mismatch of each document, and did not report the damage to the index.

**Fix** If a compared segment has failed a checksum, the replica discards it, and its result is void. It counts as unreachable, so the others decide. It answers no query of that organization until it has indexed the documents again.

**Test** `TestAuditOfDamagedSegmentIsVoidAndRepairsIt`, and the case of this name.

**Cost** That replica's result for its other organizations is void too. With one replica, the gate still fails once, and names the damage.
