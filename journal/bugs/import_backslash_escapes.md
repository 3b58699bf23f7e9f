# PostgreSQL's COPY text output was misread unless it had a NULL

**Found by** an independent model-run test of the clients.

**Symptom.** `\n` stayed in the text, and `user:CORP\bob` got two backslashes, so the denial matched nobody.

**Cause.** Only a `\N` field with tabs identified the format.

**Fix.** With tabs or bars, a row whose backslashes are all escapes is refused, until the file shows that it is no dump. An unquoted `\N` ends the
import with any delimiter.

**Test.** `TestRowsThatCouldBeMisreadAreRefused`.

**Cost.** A spreadsheet's row with `C:\temp` can be refused. Commas or `--unquoted` resolve it.
