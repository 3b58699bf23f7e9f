# A lagging follower refused the active generation

**Found by** an independent model-run test of request histories.

**Symptom.** Cursor pages got 409 `generation_not_ready` while one follower caught up.

**Cause.** `FetchTexts` passes no barrier, but judged readiness by the replica's outdated configuration.

**Fix.** It needs only the scheme, and no longer checks readiness.

**Test.** `TestTextsNeedNoReadyGeneration`.

**Cost.** None.
