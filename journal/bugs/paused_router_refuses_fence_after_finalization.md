# A paused router refused `add_fence` after the finalization

**Symptom** After `upgrade finalize` had succeeded, the resumed router advised to finalize.

**Fix** It asks the control group for its map before it refuses. [Another entry](paused_router_searches_by_version_1_after_finalization.md) has the finder, the cause, the fix and its cost.

**Test** The script of this name.
