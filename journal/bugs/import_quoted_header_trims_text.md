# A comma in a quoted column name removed the leading space of texts

**Found by** an independent model-run test of the clients.

**Symptom.** With a column `"attributes.City, State"`, indented bodies lost their indentation.

**Cause.** Any delimiter followed by a space in the raw header turned trimming on.

**Fix.** Every delimiter outside quotes must have one.

**Test.** `TestLeadingSpaceIsKeptUnlessEveryDelimiterOfTheHeaderHasOne`.

**Cost.** None.
