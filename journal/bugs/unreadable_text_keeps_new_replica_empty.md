# One text that was damaged everywhere kept a new replica empty

**Symptom** A node that returned with an empty disk never got its replica.

**Fix** A snapshot omits a text of which no replica has an intact copy. [Another entry](unreadable_text_keeps_replica_lagging.md) has the finder, the cause, the fix and its cost.

**Test** The script of this name.
