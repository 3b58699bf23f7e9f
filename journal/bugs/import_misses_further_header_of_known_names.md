# A further CSV header was missed after Ctrl-Z, or with another delimiter

**Found by** an independent model-run test of the clients.

**Symptom** The header was refused as a row, and its rows were read under the first one, without their `deny`.

**Cause** Headers were looked for only in the cells of the first delimiter, and Ctrl-Z was skipped only as a whole line.

**Fix** Ctrl-Z is removed from the start of a row. A short row that is a header under another delimiter ends the import.

**Test** `TestFurtherHeaderMayFollowAnEndOfFileMark`, `TestFurtherHeaderWithAnotherDelimiterEndsTheImport`.

**Cost** Files with different delimiters have to be imported separately.
