# A bound token searched an inactive generation through a cursor

**Found by** an independent model-run test of open leads.

**Symptom** With a wider token's cursor, a token that is bound to a user got an answer from a generation that it may not name.

**Cause** Only the field `generation` was checked.

**Fix** A cursor records whether any of its pages named the generation, and is then 403 for a bound token.

**Test** `TestBoundTokenFollowsNoCursorOfANamedGeneration`.

**Cost** That also holds if the named generation is the active one.
