# Passages of a huge token exceeded a node's memory

**Symptom** Under a limit of 1 GiB, a few searches for passages or snippets of a token of 8 MB killed the node.

**Fix** A search reserves the memory before it analyzes such a token. [Another entry](huge_token_exceeds_worker_memory.md) has the finder, the cause, the fix and its cost.

**Test** The script of this name.
