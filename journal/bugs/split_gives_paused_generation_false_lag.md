# After a split, a paused generation that lacked no write reported a growing lag

**Found by** an independent model-run test of recent fixes.

**Symptom** `lag_seconds` was 8 after a split and 8 s without a write.

**Cause** The lag is the age of the backlog, which includes the parent's removal of the moved documents and the child's first rounds. A pause holds both back.

**Fix** A paused generation reports only [the age of its first waiting write](paused_generation_hides_backlog.md), which the child inherits.

**Test** `generation.TestSplitGivesPausedGenerationNoLag`.

**Cost** That age compares the node's wall clock with the write's timestamp, so it includes their skew.
