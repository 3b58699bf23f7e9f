# A drained node kept running after a restart

**Found by** an independent model-run test that followed leads from the code.

**Symptom.** It did not exit if all its peers had new addresses.

**Cause.** It had exited before it stored the map that drained it.

**Fix.** It stores that map first.

**Test.** `node.TestDrainedNodeStoresItsRetirement`.

**Cost.** None.
