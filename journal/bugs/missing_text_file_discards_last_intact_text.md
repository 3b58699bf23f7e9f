# A node that lacked one text file discarded the last intact copy of another text

**Symptom** The node discarded its whole store, although every text was intact on some running voter.

**Fix** The texts of a missing file count as damaged, and are fetched. [Another entry](missing_text_file_keeps_node_reopening.md) has the finder, the cause, the fix and its cost.

**Test** The script of this name.
