# The change feed omitted an awaited version

**Found by** an independent model-run test of writes and permissions.

**Symptom** A document awaited version 9, and a delayed put of version 8 with `exact_text` arrived. The feed had that put and its ACL, and no awaited version, so its reader showed the text that the cluster hid.

**Cause** One position yields one change. Bounds that shared theirs with a put or a reset were dropped.

**Fix** Every change of a document has the versions that it awaits then. So a change without any also tells a reader that a repair has cleared them. The script's second case, a conflict that raised the bounds, no longer occurs. It now gets its `reset_acl` from an ACL whose `exact_text` the text exceeds.

**Test** `store.TestFeedNamesTheAwaitedVersionsInEachChangeOfADocument`.

**Cost** None.
