# A reload canceled a cutover silently

**Found by** an independent model-run test of the console in Chromium.

**Symptom** Nothing showed that the gate had ended.

**Cause** A gate ends with its request.

**Fix** The page notes a running request when it is unloaded, and reports it after the reload.

**Test** `console.TestConsoleShowsTrueState/reload_during_request`.

**Cost** None.
