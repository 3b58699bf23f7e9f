# `recover` gave a second survivor 3 s, and silently gave up a replaced disk

**Found by** an independent model-run test of intermittent tests, and its reading of the code.

**Symptom** Under packet loss, `TestRecoveryKeepsDiskAtNewAddress` failed in 4 of 75 runs. A replaced identity that was silent for 3 s was retired, although neither `--lost` nor the report named it.

**Cause** The first call to every address had the timeout for lost nodes.

**Fix** Only the addresses in `--lost` get 3 s, and all others 30 s. The report names each node whose earlier identity it retires. Requiring `--lost` for those would refuse the command that `genswitch cluster` prints.

**Test** `TestSurveyWaitsForSlowNodeUnlessItIsListedAsLost`, `TestRecoveryReportsReplacedDisksThatItGivesUp`.

**Cost** An unlisted address that accepts connections and never answers delays the command by 30 s.
