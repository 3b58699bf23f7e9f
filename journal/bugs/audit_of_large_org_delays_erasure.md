# An interrupted audit finished its organization first

**Found by** a model-run test of storage, which once saw an audit of 7 million documents delay an erasure past its bound.

**Symptom** The erased text stayed in the files until the audit had ended.

**Cause** [A scrub now cancels an audit](gates_delay_erasure.md), which covers the scan of documents. But the loops over memberships and over a generation's documents never read that signal, and kept sleeping nine tenths of the time.

**Fix** Both loops stop comparing and sleeping at the cancellation.

**Test** `TestCanceledAuditEndsWithinMembershipsAndWithinAGeneration`. The run with 7 million documents was not repeated.

**Cost** None. The digests of the current organization's catalog and segments are still completed, at full speed.
