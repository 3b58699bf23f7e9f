# The console rounded a filter's decimal number

**Found by** an independent model-run test of the console.

**Symptom** `1767225600.123456789` found no document.

**Cause** It kept a number's text only above 2^53.

**Fix** It keeps the text of every number that a double does not reproduce.

**Test** `console.TestConsoleShowsTrueState`, step "typed decimal".

**Cost** None.
