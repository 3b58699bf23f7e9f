# A CSV footer directly after the last row gets that row refused

**Found by** a review of the fixes to the import.

**Symptom** `2,Refund,Return the fee.` is refused if the next line is `Printed for the support desk`.

**Cause** The same bytes are a body with an unquoted line break, which [must not be stored truncated](import_stores_truncated_row.md).

**Fix** None: this is the intended refusal of an ambiguous input. The error names both lines, and nothing is lost. A quoted last field decides it, and so does a blank line before a usual footer.

**Test** `TestFooterDoesNotRefuseTheLastRow` has both outcomes.
