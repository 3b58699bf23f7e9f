# Bulk refused the feed's changes of a document that awaits a version

**Found by** the model-run test of the core.

**Symptom** A forwarded put, delete or attribute update got 400 `unknown field`, and the later memberships 424.

**Cause** A regression of [naming the awaited versions in every change](feed_omits_awaited_version.md). Bulk knew those fields only for `set_acl` and `await_text`.

**Fix** The router writes them as an `await_text` before the change. To ignore them would show in the copy a text that the source hides.

**Test** `router.TestAwaitedVersionsOfAChangeOfContentPrecedeIt`, and the case of this name.

**Cost** If a fence refuses the awaited version, the line has 409 although its change is written.
