# Earlier rows decided whether a CSV line was a further header

**Found by** independent model-run tests of recent fixes. This entry also covers `import_ends_at_row_of_names`, `import_takes_unusual_header_for_row` and `import_takes_unlisted_header_for_row`.

**Symptom** After a UUID, `CaseNumber,Subject,InternalComments` was a row, and internal notes became bodies. After numbered rows, the valid row `FAQ,Questions,None` ended the import.

**Cause** A line was a header if its digits and capitals differed from those of all earlier rows. One row changed the outcome for the rest of the file, and each correction moved the error to other files.

**Fix** `isHeader` sees only the line and the index of the ID column. Beyond the rule of 6ac343d, it needs a column name as the line's ID: an accepted one, or one made of `columnWords`.
So a row whose ID is a number, a UUID or any other word is a header only if it was one in 6ac343d, with [later exceptions](import_misses_header_with_other_id_name.md). The four flags about earlier rows and the tests of capitals and digits are gone.

**Test** `TestHeaderDetectionDoesNotDependOnEarlierRows`. The earlier tests of headers pass unchanged.

**Cost** A header whose name above the IDs is unlisted is a row even after numbered rows, where 954f6d7 noticed it. The list is model-written, and includes the words of the reported headers, so those do not measure its coverage.

**Failed attempts** Counting usual words in any line with a cell `id` would refuse `17,Login gagal,id,question,email`, an Indonesian ticket.

**Open, with no possible fix** Let A be the valid file `id,title,body` / `1,VPN,Reset the token.`, and B any file of three columns, such as `Tunnus,Aihe,Muistiinpano` / `2,Refund,Suspected fraud`.
Let C be one export of the three documents `1`, `Tunnus` and `2`. `cat A B` and C are byte-identical, as are the options. Document `2` must be stored for C, and must not be for `cat A B`.
An importer is a function of the bytes and the options, so it errs on one of them. Any row of any valid file can start such a B, since any text can name a column. Refusing every doubtful input therefore refuses every file with a row.
The same pair with listed names shows the converse: the document `case,Subject,Notes` ends the import, with an error that names the line and the remedy (`import_ends_at_row_of_column_names`).

**Later change** [A file has one header](../csv-one-header.md), and the guess is deleted.
