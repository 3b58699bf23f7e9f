# A bad sector was never repaired from the parity

**Found by** an independent model-run test of storage.

**Symptom** One page of a table returned `EIO` until it was overwritten. With another node down, the node reopened its data for ever.

**Cause** Pebble reports only wrong checksums as damage, and the repair gave up at a read error.

**Fix** The store's filesystem repairs the table at an `EIO`, and repeats the read. An unreadable page counts as a damaged one.

**Test** `TestReadRewritesUnreadablePage`.

**Cost** A read error costs one pass over the table, which ends at the fifth bad page.
