# A lagging reader drops the last copy of a lost child

**Found by** a model's reading of the code, and reproduced with separate processes. **Open.**

**Symptom** A reader was paused during a split, and resumed after the child's only voter was lost. It applied the split, and `recover` refused. A reader that restarted instead needed a snapshot, kept its state, and `recover` restored all documents.

**Cause** Only the parent's voters found the child. Every other replica destroys the child's state right after the split, without the [survey that precedes a snapshot](parent_overwrites_last_copy_of_child.md).

**Fix** None was attempted. A survey before the record would delay every reader at every split, and `recover` would still apply that record, since it needs a detached replica's whole log. Keeping the child's
state instead needs a kind of replica that belongs to no group, which `recover`, erasures and restarts would all have to handle.

**Test** The expected failure `reader_drops_last_copy_of_child`.
