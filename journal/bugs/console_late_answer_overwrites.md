# A slow answer replaced a later one in the console

**Found by** an independent model-run test of the console in Chromium.

**Symptom** After two quick clicks, the hits were those of the first query.

**Cause** Every action wrote its output when it ended.

**Fix** Only the latest action of an output element writes it.

**Test** `console.TestConsoleShowsTrueState/late_answer`.

**Cost** None.
