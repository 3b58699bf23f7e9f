# A replica that was killed during its copy of the segments stayed `indexing`

**Found by** the model-run test of [the copy for an unreadable text](unreadable_text_stops_searches_after_replacements.md).

**Symptom** One text is damaged on every replica. A new replica is killed before its first segment file is complete, and never finishes indexing.

**Cause** Its directory existed, so it counted as a restarted replica, which indexes up to 64 MiB itself. Only a replica without a directory looked for unreadable texts.

**Fix** Any replica that lacks over a fifth of its text, and would copy no segments, first reads the texts that it lacks. It copies if one is unreadable.

**Test** The script.

**Limit** A replica that lacks less than a fifth still waits for an edit or a delete of the document.

**Cost** Such a replica reads up to 64 MiB of text twice.
