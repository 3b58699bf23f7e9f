# `kb_id,title,body,deny,allow` was a row, and an article with a slug a header

**Found by** an independent model-run test of recent fixes. This entry also covers `import_ends_at_article_with_slug`.

**Symptom** Rows below that further header had `allow` and `deny` swapped. The valid row `status-page,Is the service down?,We post updates.,Incidents,public` ended the import. 954f6d7 had neither bug.

**Cause** [The rule without earlier rows](import_misses_header_after_uuid.md) required a listed name above the IDs, even of a line that is no valid row, and counted a sentence like any other value.

**Fix** A line of mostly field names is a header if one of them is in an ACL column, where it is no principal. The name above the IDs may be empty, `#` or `Unnamed: 0`, or end with a separate word such as `id` or `Number`. Usual names make no header of a line with a sentence, markup, an address or five words in a cell.

**Test** `TestInvalidRowOfFieldNamesEndsTheImport`, `TestHeaderDetectionDoesNotDependOnEarlierRows`.

**Cost** A header without `id` that has a question as a name is a row, as in 6ac343d and 954f6d7. The row `api_key,Account,Question` ends the import. Both belong to [the undecidable class](import_misses_header_after_uuid.md).
