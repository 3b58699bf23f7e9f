# A node with 32 cores exceeded its memory limit

**Symptom** A node and its workers took 1.5 GiB to load and rebuild 1 GB of text, whatever memory they had.

**Fix** A node counts at most one core for each 256 MiB of its limit. [Another entry](memory_grows_with_core_count.md) has the finder, the cause, the fix and its cost.

**Test** The script of this name.
