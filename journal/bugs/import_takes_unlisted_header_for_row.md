# An import reads the second header of concatenated CSV files as a row

**Found by** independent model-run tests of the fixes to `import`.

**Symptom** `Tunnus,Aihe,Muistiinpano` is stored as a document, and the second file's internal notes become readable bodies.

**Cause** A file has [one header](../csv-one-header.md), and with only text columns a second one is a valid row.

**Fix** Open: no fix is possible. [The concatenation and a valid file have the same bytes](import_misses_header_after_uuid.md).

**Test** The script, an expected failure. Its control imports the second file by itself.

**Later change** A row that could be a header [refuses the file](../csv-one-header.md#files-of-text-columns). `TestSecondHeaderOfAnyNamesRefusesAFileOfTextColumns` covers it.
