# The rotation runbook copied a directory that `prepare` had refused

**Found by** the model-run test of the operator's tools.

**Symptom** In a shell without `set -e`, the loop removed `cluster-id` from every other host.

**Cause** It ignored the exit code of `credentials rotate`.

**Fix** The loop ends at a failed step.

**Test** The case of this name, which runs the text of the page.

**Cost** None.
