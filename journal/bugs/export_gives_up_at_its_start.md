# `export` gave up during a restart of the routers

**Found by** an independent model-run test of backups.

**Symptom** If no router answered at its start, it exited with 4 within seconds. With `--org`, or later in the export, it waited.

**Cause** The request for the number of partitions was outside `retryTransientErrors`.

**Fix** It is repeated for a minute, like every other request of `export` and `import`. `--timeout` remains an upper limit.

**Test** `TestExportRetriesItsFirstRequest`.

**Cost** A mistyped URL is reported after a minute.
