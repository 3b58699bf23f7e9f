# Attribute cells made a CSV header a row, and a row a header

**Found by** an independent model-run test of [the previous rule](import_misses_header_with_other_id_name.md). This entry also covers `import_ends_at_row_with_keyword_attributes`.

**Symptom** The further header `Case Number,Subject,Internal notes,Status,SLA breached?` was a row, so internal notes became a public body. The row `license_key,Activation,Paste it in Settings,Question,Closed,Email` ended the import.

**Cause** All cells weighed alike, although an attribute's name can be a question, and its values are often usual column names.

**Fix** If the title or the body is a column name, only a sentence in one of those two decides for a row. If neither is, an ID that is empty or only ends like a name makes no header.

**Test** `TestAttributeCellsAloneDecideNoHeader`.

**Cost** The header `kb_id,Aihe,Muistiinpano,Type,Status` is a row again. It belongs to [the undecidable class](import_misses_header_after_uuid.md).
