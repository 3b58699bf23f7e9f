# A CSV row with a cell such as `ID` ended the import

**Found by** an independent model-run test of the fixes to the clients and the search engine.

**Symptom.** `boise,Boise office,ID` and `version,Version,Build number` were taken for headers. Two other checks also refused valid input: the last row before a
footer, and the principal `group:Workgroup:Sales`.

**Cause.** One `id` among short cells made a header, and a repeated name counted twice. Every short row could continue the previous one, and every inner `group:` could start a principal.

**Fix.** Names count once. `id` in another column needs a second name, or a file whose IDs all had digits. A usual footer after a blank line continues no row.
Inside a group, `group:` and `user:` start a principal only at the start of a word.

**Test.** internal/cli/transfer/valid_rows_test.go.

**Cost.** These stay heuristics. After IDs without digits, a further header whose only known name is a moved `id` is read as a row, and `group:agroup:b` is one group.
A row whose own ID is `id` and that has no principal still ends the import, since reading a header as a row can expose a column.

**Superseded** by [a rule that ignores earlier rows](import_misses_header_after_uuid.md), whose entry says what remains open.
