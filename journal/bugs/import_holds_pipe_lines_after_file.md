# `import FILE -` held the lines of an open pipe

**Found by** an independent model-run test of the connectors.

**Symptom** A revocation from the pipe was sent only when the pipe closed.

**Cause** A batch had a timer only if its first record was from a pipe, and the file's last records began one without.

**Fix** Every batch has the timer if any input is a pipe, or an index.

**Test** `TestOpenPipeAfterAFileHoldsNoRecord`.

**Cost** None.
