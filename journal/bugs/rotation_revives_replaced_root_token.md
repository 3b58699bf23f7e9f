# The rotation runbook brought back a replaced root token

**Found by** the model-run test of the operator's tools.

**Symptom** The root token had been replaced on the routers' machines, as the manual said. The runbook then ran on another machine, and after its next restart each router accepted the old token.

**Cause** The runbook copied the whole directory, and the two pages disagreed on which copies have the current token.

**Fix** The runbook excludes `admin-token`, which no rotation changes. A replacement of the token goes into every copy.
An alert while a router's file differs from its running token was rejected: that is also the normal state of a replacement, and the alert says not to restart.

**Test** The case of this name, whose replacement for `rsync` obeys `--exclude`.

**Cost** On Kubernetes the Secret is replaced whole, so the directory must have the current token.
