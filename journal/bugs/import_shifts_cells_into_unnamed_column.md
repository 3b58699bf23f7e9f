# An unquoted delimiter shifted cells under an unnamed last column

**Found by** a review of [the fix for extra fields](import_extra_field_shifts_cells.md).

**Symptom** Under `id,title,body,status,`, the row `2,Refund,urgent,Please return the fee.,` got the body `urgent`.

**Cause** Each row could have the unnamed column or omit it, so one field too many went unnoticed.

**Fix** A row with more fields than an earlier one under its header is refused, and so is the first row if it has more than the second. A valid number in the last column shows that nothing has shifted.

**Test** `TestLongerRowUnderAnUnnamedColumnIsRefused`.

**Cost** A valid row is refused too if it has a trailing delimiter that an earlier one lacks. Shifted rows at the start of a file pass if there are several, or no other row: up to there, that is a valid file with trailing delimiters.
