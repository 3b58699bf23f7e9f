# An import skipped most of a shrunk index

**Found by** an independent model-run test of public bug reports.

**Symptom** The import failed on a repeated sequence number, and each `--resume` skipped documents, until one reported success.

**Cause** A shrink keeps the sequence numbers of all original shards, and the cursor assumed unique ones.

**Fix** The cursor has the IDs read at its last number, and each page starts at that number without them. Pages also respect a `max_result_window` below 1,000, which failed the import.

**Test** `cli.TestImportFromOpenSearch/ReadsShrunkIndex`.

**Cost** A checkpoint of the previous release repeats one hit.
