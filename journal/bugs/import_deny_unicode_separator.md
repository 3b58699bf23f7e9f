# A deny list with a non-ASCII separator denied nobody

**Found by** an independent model-run test of the clients.

**Symptom.** Principals separated by a no-break space or a CJK comma were stored as one.

**Cause.** The check for joined principals knew a few ASCII separators.

**Fix.** Outside a JSON array, a principal is refused if it has a second prefix in any case, a non-ASCII comma or semicolon, or an invisible or
escaped character. `--allow` has the same check.

**Test.** `TestDoubtfulPrincipalsAreRefusedOutsideAJSONArray`.

**Cost.** An ID that really has such a character needs a JSON array. With all new checks of the import, 300,000 short CSV rows took 6.4 and
6.6 s instead of 2.4 and 2.7 s, against a mock router on a busy machine.
