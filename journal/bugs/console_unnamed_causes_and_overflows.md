# The console did not name a lost majority or an invalid field, and hid columns

**Found by** a model-run trial of the console in Chromium.

**Symptom** With two of three nodes killed, the page waited "for the router". Invalid JSON, blank names and a non-ASCII token gave the browser's or the API's raw errors.
A long word, or a width of 360 px, pushed the last columns out of view. A reload canceled "Run the gate" without a notice.

**Cause** The banner ignored the cluster status, which needs no majority. No field was validated, no word in a table could wrap, and only dialogs tracked their requests.

**Fix** The banner uses the cluster status, `fields.js` validates each field, and `interruption.js` tracks every gate. Only cells with text of any length wrap inside a word, so that numbers stay whole.

**Test** `console.TestConsoleNeverMisleads`, `TestInvalidInputIsExplainedBesideItsField`, `TestNoColumnOverflows` and `TestReloadCancelsALongGate`.
The fault `stall-replay` holds a gate for only 4 s, so the last test uses the new `stall-verifications`.

**Cost** None.
