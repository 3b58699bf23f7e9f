# A new node inherited the drain of its address

**Found by** an independent model-run test that followed leads from the code.

**Symptom.** A dead node's replacement started during the drain, and exited.

**Cause.** Registration changed only the ID of the member's entry.

**Fix.** The drain stays with the replaced identity, whose ID still reports it.

**Test.** `control.TestDrainStaysWithReplacedIdentity`.

**Cost.** A draining node that finds its disk corrupt rejoins as an active one.
