# The cursor of a generation that a restore had lost was 503

**Found by** an independent model-run test of the core.

**Symptom.** After all disks were restored from before a generation's creation, its cursors got 503 after 7.5 s instead of `generation_gone`, until another generation was created.

**Cause.** A replica took every ID above its last one for a generation whose configuration had not arrived yet.

**Fix.** The home partition has named the generation of every cursor. So behind its read barrier, an unknown ID is `generation_gone`.

**Test.** `replica.TestUnknownGenerationIsGoneOnlyBehindTheBarrierOfTheHomePartition`.

**Cost.** None.
