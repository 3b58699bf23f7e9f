# `import` wrote a CSV file with an invalid `content_type`

**Found by** an independent model-run test of the connectors.

**Symptom** The other rows were written, although an invalid row must refuse the whole file.

**Cause** The validation omitted that column.

**Fix** It uses the router's parser of that field.

**Test** `TestInvalidContentTypeRefusesTheFile`.

**Cost** None.
