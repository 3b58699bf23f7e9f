# A node exited when it read a table that had been truncated

**Found by** an independent model-run test of the core.

**Symptom** A table of a running node lost its second half. The next write ended the process with `EOF`, and no file was named.

**Cause** Pebble passes on the end of a file as it is, and only `EIO` counted as damage.

**Fix** A read beyond a table's end is corruption, and names the file. The node then acts as for wrong bytes.

**Test** `TestTableThatIsTruncatedWhileOpenIsCorrupt`, and the case of this name.

**Cost** None. The parity still repairs no truncation.
