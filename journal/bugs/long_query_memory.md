# One query of 16 KiB took over 100 MB

**Symptom** One such query added 129 to 170 MB to a node with 32 partitions, and [more with 128](long_query_memory_grows_with_partitions.md).

**Fix** A search holds few segments at a time, and a long query gets few workers. [Another entry](long_query_and_field_memory.md) has the finder, the cause, the fix and its cost.

**Test** The script of this name.
