# The import misread the tables of database shells

**Found by** an independent model-run test of imports.

**Symptom** A cell of several lines in psql's aligned output was stored as its first line and a `+`. The dashes below sqlcmd's header became a document.

**Cause** Both were read as ordinary delimited rows.

**Fix** A line of dashes below a header is skipped if each is as wide as its name, as from `sqlcmd -W`. Any other ends the import, since padding cannot be told from data.

**Test** `transfer.TestAlignedTableEndsTheImport` and `TestDashesBelowUnpaddedHeaderAreSkipped`.

**Cost** An aligned table is refused even if all its cells have one line.
