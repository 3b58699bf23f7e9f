# Before the finalization, a put passed an attribute update without an ID

**Symptom** A put that repeated the stored content with a wider ACL passed an invalid update, which may have been of its document.

**Fix** [A router now withholds every such put](../lines-without-id.md). [Another entry](grant_of_repeated_put_passes_failed_line.md) has the finder, the cause, the fix and its cost.

**Test** The script of this name.
