# The feeder renewed the lease of a hung batch forever

**Found by** an independent model-run test of other tests' leads.

**Symptom** One paused backend kept a ticket from every feeder.

**Cause** The read had no timeout, while another connection renewed the lease.

**Fix** The read timeout of `feeder_hangs_on_lost_database_connections` ends the batch.

**Test** `TestSilentDatabaseEndsStatementAndIdleConnections`.

**Cost** None.
