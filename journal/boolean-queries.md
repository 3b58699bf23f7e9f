# Boolean queries and timestamps

## Problem

Documented syntax gave wrong answers without an error. `clang NOT gcc` required the word "not", parentheses were ignored, `* -card` found nothing,
`{"lt": "now-7d"}` matched the year 2099, and timestamps with offsets sorted as text.

## Expressions

The options were compared by reasoning; only the chosen ones were built.

| Question | Choice | Rejected |
| --- | --- | --- |
| Evaluation | A clause may hold conjunctions of clauses, which the bitmaps that already apply prefixes evaluate. Whatever flattens, such as `card AND NOT (refund OR overdue)`, compiles to the earlier clauses and keeps their pruning. | Conjunctive normal form, which is exponential for an `OR` of `AND`s. A second evaluator of iterators. |
| `a b OR c` | `a (b OR c)`, as documented before. An explicit `AND` binds tighter than `OR`. | One precedence for spaces and `AND`: either saved queries or the usual meaning would break. |
| `card refund AND NOT overdue` under `or` | An expression with `AND`, a phrase or an exclusion must match. | `card OR (refund AND NOT overdue)`, which returns overdue tickets. |
| `a OR NOT b` | Matches without any scored term follow with the score 0, if the page is not full. | Reading it as `a -b`, which is another silent misreading. |
| `-card` alone | No hits, as before: a pasted `-force` must not list everything. | Treating it like `NOT card`. |

The reference has a parser of its own, written in another way, and a quarter of the property tests' queries are nested expressions.

## Timestamps

| Option | Verdict |
| --- | --- |
| A timestamp type in the encoding | Rejected. Stored attributes would need a migration, and equal JSON would have different bytes before and after it. |
| Compare as instants if both sides parse, and otherwise bytewise | Rejected. That is no total order, and sort keys must be bytes. |
| **Normalize to a UTC string when comparing** | Chosen. One function serves sets, bounds and sort keys, and bounds such as `2024-03` keep working. |

The router resolves `now` once and sends it with the query, so all partitions, hedges and pages agree. Such a query gains nothing from the result cache.

## Cost

`BenchmarkTimestampSortKey`, one run on a shared machine: 21 ns for a plain string, 29 ns for a timestamp in UTC, and 191 ns for one with an offset.
The first version parsed every timestamp, and took 150 ns in UTC too. Parsing a query takes one more allocation than before: 22 for one word.
