# A text file that had lost its end kept erased text

**Found by** an independent model-run check of the fixes on nodes.

**Symptom** A file lost its last 4 KiB. The scrub of a later erasure reported success, and the erased text was still in that file after 100 s.

**Cause** The records beyond the end counted as live bytes, so the file seemed to have no garbage.

**Fix** Only records within the file count. The scrub then rewrites it, and fetches the lost texts.

**Test** `TestTextsBeyondTheEndOfATruncatedFileHideNoErasedText`, and the case of this name.

**Cost** None.
