# An invalid row and an unavailable partition stalled the feeder's other organizations

**Found by** a model-run test, as a lead. The script reproduced it.

**Symptom** A ticket of an available organization was not sent for as long as another organization's partition was down.

**Cause** The invalid row withheld a membership whose closure could not be written, so the whole request got 503. Each retry had the same entries.

**Fix** If a request has an unknown outcome although a router is ready, the feeder sends each of its organizations separately.
The router's message could not select this case, since the client's retries end in a timeout.

**Test** `TestOrganizationThatFailsWholeRequestsBlocksNoOther`, and the case of this name.

**Cost** The other organizations of that batch still wait for its minute.
