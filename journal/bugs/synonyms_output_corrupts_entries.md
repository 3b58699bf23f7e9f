# The output of `org synonyms` corrupted entries

**Found by** an independent model-run test of the commands.

**Symptom** Passed to `--set`, it stored a shortened entry, and six characters in place of U+200C.

**Cause** The output used the cells of a table, which are shortened and escaped, and `--set` reversed neither.

**Fix** Entries are printed whole. What a terminal would interpret or the parser would drop is written as `\uXXXX`, which `--set` decodes.

**Test** `TestPrintedSynonymsAreParsedUnchanged`.

**Cost** A file's literal `\u0041` now means `A`.
