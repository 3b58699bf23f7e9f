# A node that replayed many splits took over 3 GiB

**Symptom** A node that was down during a split into 256 partitions took 3.4 to 3.7 GiB after its start.

**Fix** A child leaves out sparse segments, and indexes their live documents again. [Another entry](org_split_multiplies_memory.md) has the finder, the cause, the fix and its cost.

**Test** The script of this name.
