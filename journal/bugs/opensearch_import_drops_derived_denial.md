# An import from OpenSearch dropped a deny list in a derived or constant field

**Found by** an independent model-run test of the clients and connectors.

**Symptom** Every hit got an empty deny list, and the import exited with 0.

**Cause** A derived field has the type `keyword`, but no doc values. Any unknown type was read through `fields`, which omits a `constant_keyword`.

**Fix** A field with a script is read through `fields`. A type that the import does not know stops it before its first write.

**Test** `cli.TestImportFromOpenSearch/ReadsComputedDenials`.

**Cost** A deny path of a type such as `ip` or `date` stops the import too.
