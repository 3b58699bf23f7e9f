# The reads for `grant_awaits` delayed the revocations of later windows

**Found by** an independent model-run test of [an earlier fix](earlier_import_behind_proxy_misses_reused_version.md).

**Symptom** A delete behind 150,000 withheld puts applied after 17 s instead of 1 s.

**Cause** A regression. Each window's reads preceded the next window and the erasures.

**Fix** They follow all writes. A request of several windows cannot keep its operations that long, so it makes none. Nor does one of the earlier Go client, whose items omit the field.

**Test** The case of this name.

**Cost** In a request of over 50,000 lines, withheld edits have no `grant_awaits`. The earlier `import` sends at most 2,000 records.
