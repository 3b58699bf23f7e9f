# A rotation on Kubernetes deleted the cluster ID

**Found by** an independent model-run test of operations.

**Symptom** After the documented rotation, every restarted router answered 503, and no alert had fired.

**Cause** The installation added `cluster-id` only to the Secret, which the rotation replaces by the operator's directory. No process looked at the file again.

**Fix** The installation also writes it into that directory, and `prepare` refuses a directory without it. A process whose `cluster-id` or `admin-token` vanishes raises `GenswitchCredentialsInvalid`. It still loads certificates, so that a renewal does not depend on it.

**Test** `TestRotationAdmitsOnlyAdjacentStepsAndKeepsSecrets` and `TestMissingStartupFileIsReported`.

**Cost** Credentials cannot be rotated before `init`.
