# A group of values misread keywords and commas

**Found by** an independent model-run test of open leads.

**Symptom** `state:(OR OR WA)` was a 400, and `tags:(vpn , urgent)` found nothing.

**Cause** The group's attribute was given to its members before the parser knew which are operators.

**Fix** The parser gives it to each operand, and skips a lone `,` or `;`.

**Test** `search.TestConditionsAcceptTheirDocuments`.

**Cost** It acts from cluster version 2.
