# After all addresses changed, `--join` had to name a voter of the control group

**Found by** a model-run review of the fixes to changes of address.

**Symptom** The cluster did not serve if every node named only one outside the control group.

**Cause** A moved node learned only the addresses of its seeds, so the voters never found each other.

**Fix** A moved node reports its address to its seeds, which return those of the moved voters.

**Test** `node.TestMovedNodesFindEachOtherThroughSeedOutsideControlGroup`.

**Cost** None.
