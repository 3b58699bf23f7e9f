# After the loss of a node's newest text file, erased text stays on its disk

**Found by** the model that wrote [the fix for a missing file](missing_text_file_keeps_node_reopening.md), in a unit test, and by an independent model-run test of it on processes. 5489277e has it too.

**Symptom** A node starts without that file. An organization is then written and erased. The node logs the erasure as complete, but a file still has the text after 65 s. It is not served.

**Cause** The next file reuses the missing one's number. The lost texts count as its live bytes, so the scrub finds no garbage there.

**Fix** Open: not reached. A node would have to store the last number, which changes the store's format.

**Test** The script, an expected failure. Its control removes the oldest file instead.
