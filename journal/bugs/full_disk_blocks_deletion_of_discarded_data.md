# On a full disk, the offer of texts blocked the deletion of `discarded/`

**Found by** the model-run test of [that offer](late_volume_loses_last_intact_text.md), which caused it.

**Symptom** While any node knew of an unreadable text, a node with a full disk and no ballast never deleted `discarded/`, which would have freed the space.

**Cause** The offer opened the discarded store as the redactor does, for writing. Pebble's open then waits for space, without a timeout.

**Fix** The offer opens it read-only.

**Test** `store.TestTextSourceReadsWithoutWriting`, and the script.

**Cost** None.
