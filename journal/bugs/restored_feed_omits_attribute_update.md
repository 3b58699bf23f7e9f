# The feed of a restored cluster omitted an attribute update

**Found by** [an independent model-run check of restores](../promise-check.md#repairs-cuts-and-restores).

**Symptom** A put had arrived after an attribute update with a higher version. After a restore, the feed lacked that update.

**Cause** One line of the backup installed both at one position, and a position yields one change.

**Fix** That line takes two positions.

**Test** The script, and `TestFeedHasAttributeUpdateThatWasInstalledWithContent`.

**Cost** Not recorded.
