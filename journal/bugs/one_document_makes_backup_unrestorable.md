# One legal document made a backup fail to import

**Found by** an independent model-run test of backups.

**Symptom.** `export` succeeded, and `import` refused the whole file with "the record exceeds 62914560 bytes".

**Cause.** The limit of 60 MiB covered an escaped text of 48 MiB, but a put of the feed also carries its ACL, up to 15 MiB escaped, and its attributes.

**Fix.** The limit is that of a bulk request, less 4 KiB.

**Test.** `e2e.TestLargestDocumentIsRestored`.

**Cost.** An import can buffer 4 MiB more for one record.
