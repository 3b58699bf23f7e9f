# A grant of an import passed a refused hit of OpenSearch

**Found by** an independent model-run test of the connectors.

**Symptom** A redacting hit had an object as its title, and a later file added a member, who read the old text. A malformed document that relied on `--version` leaked likewise.

**Cause** A record that the import itself refused had no key unless its names and version could be read.

**Fix** Every refused record has a scope, at worst the whole import. `ConvertHit` returns `org` and `id` with its error. A placeholder of that scope precedes each dependent line, which is then [withheld](../withheld-lines.md).

**Test** `transfer.TestPlaceholderOfAFailedRecordPrecedesItsDependents`.

**Cost** That of [withholding](../withheld-lines.md#cost).
