# One large document could never cross a slow link

**Found by** reading, as the limit of the smaller requests and pages of `import` and `export`.

**Symptom** At 25 KB/s, each upload of a document of 400 KB got 429 after 10 s, until the import failed.

**Cause** Three timeouts ignored progress: the router's 10 s plus 2 s for each MiB, the Go client's attempt, and the commands' minute of retries.

**Fix** Each restarts after 64 KiB. The router needs no minimum rate to protect others, since [it evicts slow transfers](../slow-clients.md). A command starts no further attempt after its minute.

**Test** `transfer.TestDocumentMayTakeMinutesToTransfer`, `progress.TestOnlyProgressExtendsNestedTimeouts`, and the case of this name.

**Cost** With an unresponsive router, a command can take a minute longer to fail, since the socket's buffer counts as progress. The PostgreSQL feeder [got its own fix](feeder_never_sends_slow_document.md).

**Limit** The client sees only what its socket accepts. A local proxy can take megabytes at once, which must then arrive within a minute (`buffered_upload_times_out_while_it_progresses`).
