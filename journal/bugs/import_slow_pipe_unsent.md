# Records from a slow pipe stayed unsent

**Found by** a model's reading of the import.

**Symptom.** A revocation piped into an import waited for 1,999 further records, or for the end of the input.

**Cause.** A batch ended only when it was full. The removal of byte order marks also held back each last line break.

**Fix.** A pipe's batch is sent a second after its first record.

**Test.** `TestImportFromAnOpenPipe`.

**Cost.** Each record passes through a channel.
