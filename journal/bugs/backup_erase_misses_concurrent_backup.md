# `backup erase` left the text in a backup that the former primary took meanwhile

**Found by** the model-run test of the operator's tools.

**Symptom** One write of the command was slow, while the former primary took an increment and a full backup. The command succeeded, and the full backup kept the text. Restores still erased it.

**Cause** The command read the latest sequence before it wrote the permanent record. Chunks beyond the next sequence that preceded the record were redacted by nobody.

**Fix** It reads the sequence after the record.

**Test** The case of this name.

**Cost** None.
