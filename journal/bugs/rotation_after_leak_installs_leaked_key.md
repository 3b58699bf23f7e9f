# The response to a leak installed a leaked key

**Found by** an independent model-run test of other tests' leads.

**Symptom** Credentials were copied during an unfinished rotation. After the whole documented response, a router from that copy served documents.

**Cause** `prepare` reused `rotation.json`, which has the next private key, so that it could be repeated.

**Fix** Every `prepare` generates a new key, and adds its authority to those in `ca.pem`. `finish` removes all others. A warning or a flag, as first suggested, would have left the default unsafe. The pending authority cannot be removed earlier, since a process may already present its certificate. `finish` also no longer reports success if `rotation.json` is lost while several authorities are trusted.

**Test** `TestRotationInstallsNoKeyOfUnfinishedRotation` and `TestFinishFailsIfRotationFileIsLost`.

**Cost** A repeated `prepare` prints another fingerprint, and its result must be copied again.
