# A further CSV header with unknown names was imported as a row

**Found by** a review of [the fix for rows that resemble headers](import_takes_row_for_header.md). This entry also covers `import_takes_header_with_moved_id_for_row`.

**Symptom** After `id,title,body`, the line `case_number,topic,internal_note` became a document, and the internal notes below it became bodies.

**Cause** A header was recognized only by names that the import knows.

**Fix** A line of distinct short names that are capitalized alike also ends the import if most are usual column names, or if it is unlike every earlier row (`mayBeUnknownHeader`).

**Test** `TestFurtherHeaderWithoutKnownNamesEndsTheImport`; `TestShortRowIsNoHeader` guards the rows.

**Cost** A document such as `FAQ,Questions,None` after only numbered rows with sentences ends the import, and has to be imported as NDJSON.

**Superseded** by [a rule that ignores earlier rows](import_misses_header_after_uuid.md), whose entry says what remains open.
