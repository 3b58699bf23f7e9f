# `strip_html` dropped a comparison before an unrelated end tag

**Found by** a review of [the rule for unknown attributes](strip_html_misclassified.md).

**Symptom** In `a<b and mode='refund' > limit. This is <b>urgent</b>`, `refund` was not indexed.

**Cause** Any later `</b>` counted as a sign of a tag.

**Fix** For an element of one letter, an end tag counts only if no other start tag of that name precedes it. A tag whose first attribute would be `and`, `or`, `&&` or `||` is always text.

**Test** `TestComparisonBeforeAnUnrelatedEndTagIsKept`.

**Cost** None: the analysis version of `strip_html` already differs from that of every release. It stays a heuristic, since such prose is also valid HTML.
