# The only repair that a restored register accepted undid a revocation

**Found by** an independent model-run test of the repair fixes.

**Symptom** A restored or upgraded register required `min_stuck_version` equal to `write.version`. That interval also discarded a narrowed ACL that arrived after the operator's check.

**Cause** One range from version 1 stood both for writes that the register had merged and for writes that a feed may have omitted.

**Fix** Unknown history is a flag. Any explicit `min_stuck_version` accepts it, and remembered writes below that still conflict. The recorded interval starts at `write.version`, so older backups of the mistake stay void.

**Test** `TestSuggestedIntervalOfARestoredRegisterKeepsALaterWrite`. The repair workload now sends the parameter whatever outcome it expects.

**Cost** None.
