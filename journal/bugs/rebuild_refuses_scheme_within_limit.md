# `rebuild` refused a scheme that `generation create` accepts

**Found by** an independent model-run test of generations.

**Symptom** A scheme of 59 KiB got 413, for 68,374 bytes.

**Cause** The limit applied to the bytes received, and `rebuild` sends the scheme with all its defaults.

**Fix** `ParseScheme` limits the lists of organizations to 64 KiB. They are the only unbounded part, and equal in every spelling. Every scheme that was accepted before is within that. The request may have 1 MiB.

**Test** `router.TestSchemeWithinTheLimitIsAcceptedWithItsDefaults`.

**Cost** None.
