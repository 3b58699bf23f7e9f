# An import trusted the integer ID at the end of a truncated line

**Found by** the model-run test of the later fixes.

**Symptom** A `set_acl` of document 1734 ended after `"id": 17`. A later put of 1734 passed it, and was readable.

**Cause** The decoder returns the digits before the end of its input as a number.

**Fix** Such an ID counts as unreadable.

**Test** The case of this name.

**Cost** None.
