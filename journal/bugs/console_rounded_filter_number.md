# The console rounded large numbers in filters

**Found by** an independent model-run test of the console in Chromium.

**Symptom** A filter by 1234567890123456789, typed or sampled, found nothing.

**Cause** `JSON.parse` returns doubles.

**Fix** Such numbers keep their source text through `JSON.rawJSON`.

**Test** `console.TestConsoleShowsTrueState/typed_large_number`.

**Cost** None.
