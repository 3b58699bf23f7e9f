# --resume accepted changed options

**Found by** a model's reading of the import.

**Symptom.** An import continued with another `--version` or `--allow`, although it promises to fail.

**Cause.** The checkpoint covered the options only through their effect on the skipped records.

**Fix.** It has a checksum of the options.

**Test.** `TestResumeRefusesAnOptionThatAffectsOnlyLaterRecords`.

**Cost.** None.
