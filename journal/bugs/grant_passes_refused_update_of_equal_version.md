# A grant passed a refused attribute update with the version of a refused put

**Found by** an independent model-run test of writes and permissions.

**Symptom** Under overload, a put and a redacting update of one version got 429, and a grant was written. The retry wrote the put, the update got 409, and the new reader saw the attribute.

**Cause** Refused edits were compared only within their kind, so version 8 satisfied both bounds.

**Fix** If two refused edits have one version that the document has not reached, their dependents are [withheld](../withheld-lines.md) with 429, and the retry decides. The script's setup expects those statuses.

**Test** `ingest.TestGrantFollowsARefusedPutAndUpdateOfOneVersion`.

**Cost** A put and an update of one version with equal attributes also delay a grant. It needs cluster version 2.
