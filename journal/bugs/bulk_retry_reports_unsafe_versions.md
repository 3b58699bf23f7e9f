# A leader's crash made bulk report applied ACLs as superseded

**Found by** an independent model-run check of request histories.

**Symptom** `superseded_acl_count` was 1 for one writer with rising versions.

**Cause** The router repeated a committed record, in which a line then lost to a later line of the same record.

**Fix** In a repeated record, a line that is superseded by a later duplicate of its register is not counted. Its item has `superseded_by_later_line`, so that import and the Go client, which count items themselves, skip it too
(`repeated_bulk_line_reported_superseded`). A line that lost to any other write still counts.

**Test** `TestRepeatedRecordCountsOnlyLinesThatLostToOtherWrites`.

**Cost** None.

**Failed attempts** The first fix reported such a line as `duplicate`, with the later line's version. The promise check found that this breaks the meaning of `duplicate`.
On paper: one line for each register in a record would make the results exact, but takes a commit for each line of a busy register.
