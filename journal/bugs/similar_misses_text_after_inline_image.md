# Similar documents missed the text after a pasted image

**Found by** an independent model-run test of search answers.

**Symptom** A ticket that starts with an image of 300 kB had no similar documents.

**Cause** The body was cut to 256 KiB before its text was extracted.

**Fix** The extraction reads the whole body, and stops once it has 1,024 bytes of text.

**Test** `e2e.TestExpandedQueriesAgreeInWholeAndSplitOrganizations`.

**Cost** The router scans all markup before that text.
