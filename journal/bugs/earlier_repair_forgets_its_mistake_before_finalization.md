# Before the finalization, a repeated mistake that 0.2.0 repaired hides its document

**Found by** the model that wrote [the fix for cluster version 2](earlier_repair_forgets_its_mistake.md), as its limit.

**Symptom** The mistake gets 409, but its document is hidden until another repair.

**Cause** At cluster version 1, every record must have the result of 5489277e, which closes the register.

**Fix** Open: not reached. [A partial remedy](../search-limits.md) was not built.

**Test** The script, an expected failure.
