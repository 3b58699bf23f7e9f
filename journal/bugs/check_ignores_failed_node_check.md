# `cluster --check` passed although a node had not finished its check

**Found by** a model-run reading of the status code. Reproduced in a Go test only.

**Symptom** A node that described its groups, but did not answer the test of its disk and links, counted as healthy.

**Cause** The error of that call was discarded.

**Fix** Its replicas are `lagging`, as with a stalled disk. `unreachable` was not used, since the report would then advise a recovery without a node that is running.

**Test** `TestStatusShowsFaultsThatNoGroupHasNoticed`.

**Cost** A node that stops between the two calls is `lagging` in that one report.
