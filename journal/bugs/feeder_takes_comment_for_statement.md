# A comment at the end of `changes.sql` stopped every put

**Found by** an independent model-run test of the connectors' fixes.

**Symptom** Each entry failed with "expected 0 arguments, got 1".

**Cause** The feeder split the file at each semicolon that ended a line, and took the last part.

**Fix** It splits only at the comment `-- STATEMENT SEPARATOR`, and uses a file without one whole. One file for each statement was rejected: beside a customized `changes.sql`, the default revocation would name other document IDs.

**Test** `TestCommentsInChangesFileAreNoStatements`.

**Cost** None.
