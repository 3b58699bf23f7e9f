# A restart of the controller clears a failed `verify`

**Found by** the model-run test of the operator's tools.

**Symptom** `backup schedule` prints no failure, although the chunk is still missing. By reading, the alert resolves too.

**Cause** `writerState.failureByStep` lives for one term.

**Fix** Open: not reached. It needs a new field in the cluster map.

**Test** The script, an expected failure. Its control omits the restart.
