# Rows of an unquoted TSV merged into one document

**Found by** an independent model-run test of the clients.

**Symptom.** An unclosed quote and a later inch mark joined three rows, under the ACL of the last.

**Cause.** The first record with a quoted line break decided that the file was CSV.

**Fix.** Such a record is no evidence if its lines are complete rows by themselves. If the rest of the sample does not decide, the import ends there
and asks.

**Test.** `TestUnquotedRowsAreNotMerged`.

**Cost.** A quoted TSV with a pasted table in its last column needs a quote in its header.
