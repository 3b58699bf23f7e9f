# With a late clock, restored disks can repeat a generation's ID

**Found by** the model that wrote [the fix for restored disks](restored_disks_repeat_generation_id.md), as its limit.

**Symptom** Once in 65,536 cases, `if_id` with a lost generation's ID matches its successor. The script forces that with a clock that stands still.

**Cause** The restored cluster has no trace of the lost ID, and its clock is behind an ID that it holds.

**Fix** Open: tried and failed. [A wider range of IDs](restored_disks_repeat_generation_id.md) gave a lost generation's cursors 503 after a recovery.

**Test** The script, an expected failure. Its control has the machine's clock.
