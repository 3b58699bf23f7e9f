# A leader whose apply was stuck did not yield

**Found by** an independent model-run test of storage.

**Symptom** A leader without free inodes waited in a split's flush, and its partition refused revocations.

**Cause** Its log still synced, and nothing measured apply.

**Fix** A leader whose oldest committed entry has waited 2.4 s transfers its group to a voter that is not late. See [the rule for overdue
leaders](append_lane_failure.md).

**Test** `TestLeaderThatCannotApplyYields`. `TestForkSendsItsInitialStateToEmptyMember` no longer moves the leadership itself.

**Cost** None beyond a transfer.
