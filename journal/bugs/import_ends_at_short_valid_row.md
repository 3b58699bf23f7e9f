# A valid CSV file ended at a short row

**Found by** an independent model-run test of recent fixes.

**Symptom** `Release_notes,Release notes,Coming soon`, `auth-scope,access_token,deprecated`, or a short row whose random ID had no digit ended the import.

**Cause** [The rule for unknown headers](import_takes_unknown_header_for_row.md) took snake_case, or the first ID without a digit, for evidence, and counted a slug and its title as two names.

**Fix** Compound names are no evidence. An ID without a digit is evidence only if every earlier ID ends with one. A slug equals its title, so such a line has no distinct names.

**Test** `TestShortRowIsNoHeader`.

**Cost** After slugs or random IDs, a header such as `fall,thema,interneNotiz` is a row again, as in 6ac343d.

**Superseded** by [a rule that ignores earlier rows](import_misses_header_after_uuid.md), whose entry says what remains open.
