# One drain retired two nodes

**Found by** an independent model-run test that followed leads from the code.

**Symptom.** After a node had moved to a dead node's address, `node drain ADDRESS` retired both.

**Cause.** Every poll resolved the address again.

**Fix.** An address that two members have is refused, and the client polls by the ID of the first answer.

**Test.** `control.TestDrainRefusesAddressOfTwoMembers` and `client.TestDrainPollsByID`.

**Cost.** A program that polls by address must use the ID to be safe from a node that takes over the address meanwhile.
