# One CSV row without a body disabled the detection of unknown headers

**Found by** an independent model-run test of recent fixes.

**Symptom** After the row `500,VPN,`, the further header `Fallnummer,Thema,Interne Notiz` was a row, and internal notes became bodies.

**Cause** An empty cell counted as a name, so the header resembled that row.

**Fix** Like a header, a row of names needs a name in every named column.

**Test** `TestFurtherHeaderWithoutKnownNamesEndsTheImport`.

**Cost** None beyond that of [the rule](import_takes_unknown_header_for_row.md).

**Superseded** by [a rule that ignores earlier rows](import_misses_header_after_uuid.md), whose entry says what remains open.
