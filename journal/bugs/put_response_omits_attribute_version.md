# A superseded put or delete reported an outdated version

**Found by** an independent model-run test of the API.

**Symptom** After a put at version 5 and an attribute update at 9, an older put reported version 5.

**Cause** Only the result of an attribute update took the update into account.

**Fix** Every `superseded` result has the visible version and its position. A write that is in effect keeps its own, because its position identifies its change in the feed.

**Test** `TestSupersededWriteReportsTheAttributeUpdate`.

**Cost** None.
