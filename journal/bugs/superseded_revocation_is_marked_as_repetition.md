# A revocation that lost to a stuck version was marked as a repetition

**Found by** an independent model-run test of histories under faults.

**Symptom** After a crash and a pause, 40 ACLs that lost to a huge version had `superseded_by_later_line`, and were not counted.

**Cause** Any later line with an unknown outcome and a higher version counted as the winner.

**Fix** A line is marked only if the version that superseded it is a later line's.

**Test** `ingest.TestLineThatLostToAnotherSenderIsNotMarked`.

**Cost** None.
