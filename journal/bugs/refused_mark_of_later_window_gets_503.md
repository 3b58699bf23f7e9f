# `"refused": true` after line 50,000 got 503

**Found by** a model-run test, as a lead.

**Symptom** The request got 503 instead of 400, so its sender repeated it.

**Cause** The mark was found only after the first window had been written.

**Fix** A request of several windows is searched for it first.

**Test** `router.TestRefusedMarkInALaterWindowFailsTheWholeRequest`.

**Cost** One more scan of such a body.
