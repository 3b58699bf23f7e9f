# A reset of release 0.1.0 lifted a denial until its next line

**Found by** a review of the repair fixes.

**Symptom** Between `reset_member` and the repaired `add_member`, the user was out of a denied group.

**Cause** Such a reset does not tell whether a value follows, so it cleared the register at once.

**Fix** The reset is stored as pending, and the register's next line applies it atomically. Since no value need follow, the reset has `lost_version`, which the router withdraws if the value is in the same request.
A reset that meets a write of unknown origin is pending too, because the value's version decides whether that write is the mistake.

**Test** `TestUnmarkedResetKeepsAMemberUntilItsValueArrives`, `TestUnmarkedResetDiscardsOnlyAnImplausibleWriteFromBeforeTheUpgrade`, `TestResetOfAMemberIsReportedUnlessItsValueFollows`.

**Cost** If the value comes in a later request, the import exits with 5 although the result is right; repeating it exits with 0. After a reset that has no value, the member stays until it is repaired here.
