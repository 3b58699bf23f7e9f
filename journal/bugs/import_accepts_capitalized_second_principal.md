# The `deny` cell `group:interns User:bob` denied nobody

**Found by** an independent model-run test of recent fixes.

**Symptom** The cell was imported as one group, and bob read the document. 954f6d7 refused the row.

**Cause** [Accepting `group:Security Group:Sales`](import_refuses_capitalized_denied_name.md) also accepted two principals of that form.

**Fix** `deny` refuses a kind after a separator in any letter case. `allow`, where a misread grants nothing, does so after a space and a symbol.

**Test** `TestCapitalizedSecondPrincipalIsRefused`.

**Cost** Denying `group:Security Group:Sales` takes a JSON array, as in 954f6d7. The error says so.
