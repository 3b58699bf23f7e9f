# A paragraph passed for a footer, and its row was stored truncated

**Found by** an independent model-run test of the clients.

**Symptom** In an unquoted file, a body whose second paragraph began with `Order total:` was stored without it.

**Cause** A footer was recognized by its first words and the blank line before it.

**Fix** It must also be within ten lines of the end of the input or of a further file, with no row after it.

**Test** `TestParagraphBeforeARowIsNoFooter`.

**Cost** In a file's last row, such a paragraph still equals a footer. It is listed as refused, and the row is stored without it.
