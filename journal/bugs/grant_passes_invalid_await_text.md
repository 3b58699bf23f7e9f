# A grant passed an invalid `await_text`

**Found by** an independent model-run test of writes and permissions.

**Symptom** An `await_text` with `"version": null` got 400 and hid nothing, and the next line's grant exposed the document.

**Cause** The decoder refused `null`, and the router ignored every invalid `await_text`.

**Fix** `null` counts as absent. After any invalid `await_text`, the document's dependents are [withheld](../withheld-lines.md).

**Test** `router.TestAwaitTextTakesANullVersionForAnAbsentOne`, `router.TestScopeOfAnInvalidLineSelectsTheWithheldLines`.

**Cost** That of [withholding](../withheld-lines.md#cost).
