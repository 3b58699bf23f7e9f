# After a restore of all disks, a revoked token worked

**Found by** an independent model-run test of restores.

**Symptom** A token that was created and revoked after the copy was accepted, and could be neither listed nor revoked.

**Cause** A router accepted any token of its cluster that was newer than its map, and restored disks lower the map's version.

**Fix** The router first fetches that map. It answers 401 if the control group lacks it too, and 503 if it learns neither within 1.4 s.

**Test** `router.TestTokenFromLostMapIsRefused`.

**Cost** A new token gets 503 on a router that has yet to receive its map and reaches no member of the control group that has it.
