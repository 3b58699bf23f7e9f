# An extension could exceed the size of a segment

**Found** by reading the merge policy. It has not been seen in a run.

**Cause.** The policy assumed that an extended segment is twice its input. Its chunk lists take up to 2 bytes for each token of each chunk, and a scheme may put a token in 32 windows.
The rewrite of a large segment would then take gigabytes, fail at the limit of 512 MiB, and be planned again.

**Fix.** `Index.canExtend` estimates the output from the chunks' tokens. Above three times the largest merge, the segment stays plain.

**Test.** `TestASegmentIsNotExtendedBeyondTheSizeLimit` fails without the fix. **Cost:** busy organizations with such a scheme keep the speed of plain segments.
