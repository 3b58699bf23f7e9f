# A bound without an offset excluded midnight

**Symptom** `{"gte": "2027-01-09T00:00:00"}` omitted `2027-01-09T00:00:00Z`, and `lt` returned it. PostgreSQL's `2027-01-09 09:00:00+01` and the offset `+0100` were compared as text,
so a range of an hour around their instant missed them. `"now 7d"` and `" now-7d"` were strings, and matched nothing or everything.

**Cause** Only RFC 3339 was normalized. That shortens midnight to its date and replaces a space by `T`, which reverses its order against similar strings that stayed as they were.

**Fix** Every date with a time is normalized, with or without seconds and an offset. `2027-01-09 09:00-12:00` stays text, or it would equal `10:00-11:00`. The two bounds are errors.

**Cost** `BenchmarkTimestampSortKey`, one run on a loaded machine: 26 ns for a plain string, 41 ns in UTC and 199 ns with an offset. An earlier run of the previous code had 21, 29 and 191.

**Tests** `TestAllSpellingsOfAnInstantAreEqual`, `TestTextThatStartsLikeATimestampIsNotNormalized`, `TestDateConditions`.
