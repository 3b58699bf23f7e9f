# A condition made a valid filter too large

**Found by** an independent model-run test of search answers.

**Symptom** `vpn status:open` with an `or` of 100 filters was a 400, as was a list of 101 values.

**Cause** The conditions and the filter were joined as JSON, and parsed under one limit.

**Fix** They are parsed separately and then joined. The alternative values of an attribute become one list.

**Test** `search.TestConditionsAcceptTheirDocuments`.

**Cost** It acts from cluster version 2.
