# The gate took a replica whose audit failed for silent

**Found by** an independent model-run review of the gate. It was reproduced with simulated nodes only.

**Symptom** If one replica of three could not read its store during the audit, the gate passed, and that replica kept serving.

**Cause** Every error counted as no answer.

**Fix** An error of the audit fails `documents` and `permissions`. A replica that has diverged, is not loaded, or lacks the verification record's state or a
split still counts as having missed the gate: the first two answer no query, and the others none until they have reached that record.

**Test** `control.TestAuditErrorFailsTheGate`.

**Cost** A replica with read errors blocks cutovers until it is repaired or stopped.
