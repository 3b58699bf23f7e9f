# A majority without a free byte refused an erasure

**Found by** an independent model-run test of full disks.

**Symptom.** With two of three disks full, every attempt to erase an organization got 503, and both nodes kept their ballast.

**Cause.** The ballast was freed only for an erasure that some replica had applied, but its record needed space to commit.

**Fix.** A replica at which an erasure fails calls `PrepareErasure` on all voters. Those with a full disk free their ballast, so that the client's retry succeeds.

**Test.** `TestErasureThatCannotBeLoggedFreesTheBallastOfAMajority`.

**Cost.** One more call in the protocol between nodes.
