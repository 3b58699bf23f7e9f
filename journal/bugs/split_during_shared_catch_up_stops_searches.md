# A split while a shared index caught up stopped the searches of another organization

**Found by** a model's reading of [an earlier fix](split_beside_paused_generation_stops_searches.md).

**Symptom** The active generation used an index for `shop` that had a backlog of 30 MB for `acme`. After `acme` was split in four, searches of `shop` got 503 for 22 s.

**Cause** The first child still had that backlog when it was split again, so it did not count as serving. Its own child then ran a whole scan, and started the first round of `shop` only after that.

**Fix** A child of a serving index counts as serving. [A split beside one slow text](split_beside_attachment_stops_searches.md) had the same cause, and one change fixes both.

**Test** `generation.TestRepeatedSplitKeepsReadyOrgsServingBesideAnotherOrgsBacklog`.

**Cost** Such a child indexes the backlog in rounds, like its parent.

**Wrong guess** The reading had blamed the priority of the first rounds. Lowering it for the organizations that are not ready changed nothing, since their tasks already have the lower one.
