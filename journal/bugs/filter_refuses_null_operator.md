# A filter refused `null` for an unused operator

**Found by** an independent model-run test of the search API.

**Symptom.** `{"gte": 1, "lt": null}` got 400, although an optional `null` counts as absent.

**Cause.** `readOperator` parsed it as a bound.

**Fix.** A `null` operator is skipped, except `not`, for which it is a value.

**Test.** `TestNotExistsAndAll`.

**Cost.** None.
