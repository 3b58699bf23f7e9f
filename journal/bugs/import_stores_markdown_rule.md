# The rule of a Markdown table became a document

**Found by** a model-run review of the fixes to the import.

**Symptom** `| - | - |` below the header was imported as the document `-`.

**Cause** [A rule](import_misreads_aligned_table.md) needed two adjacent dashes. Markdown needs one.

**Fix** With bars as the delimiter, one is enough, and the import ends as for any table for display.

**Test** `TestAlignedTableEndsTheImport`.

**Cost** None.
