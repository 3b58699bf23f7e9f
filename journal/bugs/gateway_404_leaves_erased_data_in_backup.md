# A gateway's 404 completed an erasure whose data stayed

**Found by** an independent model-run test that followed a design review.

**Symptom** After one plain-text 404 for a chunk, `create` exited with 0, no erasure was pending, and the chunk still had the text.

**Cause** The 404 counted as a missing chunk, which needs no redaction. A directory that was unmounted meanwhile had the same effect.

**Fix** A listing confirms such a 404. The file bucket checks before and after each call that the descriptor exists. The conformance test then showed that the first version turned the 404 of a PUT into a missing object too.

**Test** `repository.TestBucketsKeepTheirContractOnFaultyStorage`.

**Cost** Two `stat` calls for each file operation, and one listing for each absent object on a service whose 404 has no body.
