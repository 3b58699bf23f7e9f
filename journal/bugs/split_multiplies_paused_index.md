# A split multiplied the index of a paused generation

**Symptom** A paused generation does not merge, so each partition kept all segments of its parent.

**Fix** A child leaves out sparse segments, and indexes their live documents again. [Another entry](org_split_multiplies_memory.md) has the finder, the cause, the fix and its cost.

**Test** The script of this name.
