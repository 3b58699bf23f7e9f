# `--encoding windows-1252` refused valid rows as UTF-8

**Found by** an independent model-run test of the fixes to the clients and the search engine.

**Symptom.** Rows whose only non-ASCII text was `ß…` or, in windows-1251, `Ні` were refused.

**Cause.** One accidental two-byte sequence counted as proof of UTF-8.

**Fix.** A two-byte character counts only if the named encoding has it, if it adjoins another non-ASCII character, or if it is an accented Latin letter within a word.

**Test.** `TestSingleByteTextIsToldFromUTF8`.

**Cost.** A UTF-8 row whose only non-ASCII text is an isolated two-byte character that the named encoding lacks is not detected.
