# An abandoned attempt repeated an acknowledged request

**Found by** an independent model-run check of request histories.

**Symptom** A drop, a rollback or a pause (the case `abandoned_attempt_repeats_pause`) ran again after it had been acknowledged and undone.

**Cause** The router returned the reply of a forwarded attempt while the direct one was still in flight.

**Fix** See [the command history](refused_drop_applies_later.md).

**Test** `control.TestRepeatedAndLateCommands`.

**Cost** That of the command history.

**Mutations** The seeded `control.TestRepeatedAndLateCommands` fails at step 6 of seed 0 if request IDs are ignored, and at step 86 if conflicts are.
