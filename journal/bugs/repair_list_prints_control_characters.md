# `repair --list` printed control characters

**Found by** an independent model-run test of access and limits.

**Symptom** A tenant's document ID could clear the operator's screen.

**Cause** `formatRegisters` did not escape its cells.

**Fix** It escapes the ID, the group and the principal.

**Test** `TestRegisterTableEscapesControlCharacters`.

**Cost** None.
