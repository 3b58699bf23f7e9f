# The printed `recover` command lists an isolated survivor as lost

**Found by** the model that wrote [the fix for moved survivors](recovery_command_lists_moved_survivor.md), as its limit.

**Symptom** A survivor runs at a new address, and has reached no other node. `genswitch cluster` lists it as lost.

**Cause** The status asks only the addresses that it knows.

**Fix** Open: no fix is possible. [No other running process has its address](../recovery-limits.md).

**Test** The script, an expected failure. In its control, the survivor's `--join` has another survivor's new address.
