# A reader that was cut from its leader blocked rebuilds

**Found by** an independent model-run test of scale.

**Symptom.** A build stayed `catching_up`, cutovers got 409, and the reader was never removed.

**Cause.** The controller removed only the readers that it could not reach itself, and waited for all others.

**Fix.** Readiness and the gate [do not wait for it](one_way_link_blocks_rebuild.md). A reader that is behind without progress for 15 s is removed,
and its partition avoids that node for 2 minutes.

**Test.** `control.TestOnlyAReaderThatStaysBehindWithoutProgressIsRemoved`.

**Cost.** Until then, a build takes 10 s longer, and a gate 4 s.
