# The console failed without naming the cause

**Found by** an independent model-run test of the console in Chromium.

**Symptom** Without presets.json only the logo showed. Repeated Escapes closed a busy dialog, whose request later closed the next one. A search during an outage
blamed an empty generation.

**Cause** An unhandled load, a `cancel` event that browsers let a page refuse only once, and empty lists.

**Fix** The load error shows in the dialog that needs the presets, a busy dialog reopens, and the search names the control group.

**Test** `console.TestConsoleShowsTrueState`.

**Cost** None.
