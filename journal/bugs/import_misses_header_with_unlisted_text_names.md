# A header with unusual text columns was a row

**Found by** an independent model-run test of [the previous rule](import_takes_header_with_question_for_row.md).

**Symptom** The further header `Zendesk ID,Problem,Agent memo,Type,Status,Owner` was a row, so memos became public. A row of usual words with a URL ended the import.

**Cause** The rule took every ID that only ends like a name for a slug, and ignored addresses in attribute cells.

**Fix** An ID with a space is no slug, and a URL or an email address in any cell makes a row.

**Test** `TestAttributeCellsAloneDecideNoHeader`.

**Cost** A row with an ID such as `Apple ID` and mostly usual names ends the import.
