# With a late clock, one organization's restore stopped the feeds of others

**Found by** the model-run test of the core.

**Symptom** A router whose clock was 30 s behind answered `restoring` for another organization's feed.

**Cause** A position in the router's future is compared with the partitions' clocks, by a read that selected all keys.

**Fix** That read omits the organizations that the map lists as being restored.

**Test** The case of this name.

**Cost** None.
