# A retried import hid `lost_version`

**Found by** an independent model-run test of backups.

**Symptom.** A primary had repaired versions 4 to 1,000 to version 2, and its standby then took version 5. A third cluster imported both backups, and one
response was lost. The document went from version 5 to 2, and `import` exited with 0. Without the lost response, it exits with 5.

**Cause.** Only the attempt that adds a repair finds the writes that it discards. Nothing recorded them, so the retry was a plain `duplicate`.
The register then equals one that never had version 5, so a fix needs stored state.

**Fix.** The register stores that `lost_version` with the line's position, and reports it whenever that line is repeated. A write that replaces the lost
one removes the report, as does a direct repair. Reporting it for every line that carries the repair was rejected: if the lost write was a mistake
such as 900, every later increment of that document would fail. The report decides no outcome. Only records with `keeps_loss_reports` store it, so
existing ones replay to the same bytes. The protocol version is 5, since a replica of cf48923 would ignore the flag.

**Test.** `store.TestRetryRepeatsLostVersionUntilTheWriteIsReplaced`, `store.TestAttributeUpdateReplacesOnlyALostUpdate` and `e2e.TestRetriedRepairLineHasLostVersion`.

**Cost.** Two optional fields, and 2 bytes in each log record. Importing that backup again exits with 5 until the write is replaced.
The report is not in the feed. An implausible version that a repair without `intervals` discards is taken for its stuck version, and is reported only once.

**Open.** An independent model-run test of this fix found two bugs, and there was no time to try either:

- `retry_hides_loss_by_replayed_delete`: only a line that brings a repair stores its report. A replayed delete that displaces a repaired put reports that once.
- `loss_report_outlives_replacement`, which this fix caused: a report survives a higher attribute update and an imported repair. The data is correct, so the fix stays.
