# A concatenated CSV file with other column names was read under the first header

**Found by** an independent model-run test of the clients.

**Symptom.** The second file's `internal_note` became a public body. A second title became a document.

**Cause.** A row counted as a header only if most of its names were known.

**Fix.** A row is also a header if its ID cell names the ID column, or if another cell does and all look like names. Its unknown columns then end the
import. A row that resembles a further title is refused.

**Test.** `TestFurtherHeaderWithUnknownColumnsEndsTheImport` and `TestRowsThatCouldBeMisreadAreRefused`.

**Cost.** A document with the ID `id` needs NDJSON. A further header with no ID column and mostly unknown names still passes for a row.
