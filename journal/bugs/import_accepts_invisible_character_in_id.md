# `import` accepted a direction mark in a CSV row's ID

**Found by** an independent model-run test of the clients and connectors.

**Symptom** The row created a second document, so its revocation had no effect.

**Cause** Only three invisible characters were listed for IDs.

**Fix** Every format character is refused, except a joiner inside the ID, which Persian words and emoji need. A later check added the other invisible characters, such as U+034F and U+3164, and the spaces that look like U+0020.

**Test** `TestInvisibleCharacterInIDRefusesTheFile`.

**Cost** Such an ID needs NDJSON.
