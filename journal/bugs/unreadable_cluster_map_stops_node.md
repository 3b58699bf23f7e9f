# An unreadable cluster map stopped the node at every start

**Found by** an independent model-run test of storage.

**Symptom.** With EIO from `cluster-map`, the node exited with 1. So it did without Pebble's format marker.

**Cause.** Neither was classified as corruption.

**Fix.** Both are. The map is then fetched from another node. An unreadable identity or control state follows [the rule for read
errors](transient_read_error_discards_majority.md).

**Test.** `TestNodeWithUnreadableFileRecovers` and `TestMissingFormatMarkerIsCorruption`.

**Cost.** None.
