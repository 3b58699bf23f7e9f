# `up` recorded a refused `init` as done

**Found by** an independent model-run test of other tests' leads.

**Symptom** With another cluster's `cluster-id`, `up` printed nothing and never served, even after that file was removed.

**Cause** It took the exit code of every refusal for "already initialized".

**Fix** It recognizes that message, and reports any other refusal.

**Test** `e2e.TestLocalClusterStartsOnceTheCauseOfARefusedInitIsRemoved`.

**Cost** None.
