# A new leader sent no snapshot to the voter that it needed

**Found by** independent model-run tests of leads and operations, also as `leader_cannot_send_snapshot`.

**Symptom.** After a leader's crash at the end of a move, two intact voters had a leader but answered 503, and `recover` changed nothing.

**Cause.** The leader had adopted a committed membership from a peer, and refused to take a snapshot until it had applied that entry. Committing it
needed the voter that waited for the snapshot.

**Fix.** A snapshot may carry a committed membership that is ahead of its state, as a peer's reply always could.

**Test.** `changelog.TestLeaderSendsSnapshotBeforeItHasAppliedItsMembership`.

**Cost.** None.
