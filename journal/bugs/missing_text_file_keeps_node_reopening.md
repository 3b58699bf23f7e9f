# One missing text file counted as a corrupt store

**Found by** the model-run test of the core.

**Symptom** A node starts without one older text file. While a majority needed it, it reopened its data every 16 to 35 s, which stopped its partitions. Otherwise it discarded
its store, with the last intact copy of a text in another file (`missing_text_file_discards_last_intact_text`).

**Cause** Reads fetched the file's texts from peers, but each collection reported the file as corruption.

**Fix** A collection ignores a missing file, as it does the missing end of a truncated one. Its texts count as damaged, so a snapshot can omit one that no replica has.
A missing file with a number above all others is still corruption.

**Test** `store.TestMissingTextFileIsDamageOfItsTexts`, and both scripts.

**Limit** If the newest file is missing, the next append reuses its number before any collection. The old locations then count as live bytes of the new file, so a scrub can miss
erased text there (`missing_newest_text_file_keeps_erased_text`, as in 5489277e). A fix must store the last number, which changes the store's format. It was not built.
