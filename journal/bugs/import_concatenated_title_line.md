# Concatenated CSV files with a title line corrupted the last cell

**Found by** an independent model-run test of the clients.

**Symptom.** Without a final line break, the next file's title became a part of a deny list.

**Cause.** Only an appended header was detected.

**Fix.** The row before a further header or title is refused if its last cell has a byte order mark or the first word of the title. An appended
`sep=;` is an extra field.

**Test.** `TestRowsThatCouldBeMisreadAreRefused`.

**Cost.** None.
