# An import from OpenSearch kept the exponent that it adds to a number

**Found by** an independent model-run test of the clients and connectors.

**Symptom** `12345678.0` was refused as an ID, and became `1.2345678E7` in a body.

**Cause** An earlier fix made OpenSearch encode `_source` again, and converted only principals back.

**Fix** Every mapped number is converted as it is read.

**Test** `TestNumberLosesTheExponentThatOpenSearchAdds`.

**Cost** A number that the document itself wrote in that notation is expanded too.
