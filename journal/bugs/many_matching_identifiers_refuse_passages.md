# A hit with millions of matching identifiers refuses a search with passages

**Found by** not recorded.

**Symptom** The search gets 413.

**Cause** The best chunks are chosen from all occurrences of a text, which are held at once.

**Fix** Open: not reached. [Sections cannot be scored in turn](../search-limits.md).

**Test** The script, an expected failure. In its control, that hit has 80 KB.
