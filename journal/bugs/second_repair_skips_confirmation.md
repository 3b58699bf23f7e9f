# Two repairs without `min_stuck_version` revived a deleted document

**Found by** an independent model-run test of [the fix for forgotten removals](k1_repair_revives_forgotten_removal.md), which caused it.

**Symptom** A register of 0.1.0 had a mistaken delete below its stuck put, and a forgotten correct delete. The first repair applied the mistaken delete. The repair of that one needed no confirmation, and revived the document.

**Cause** A repair that ends in a removal needs no confirmation of an unknown history, and discarded the mark of that history with the stuck write.

**Fix** The removal takes over the mark. The first repair also stores [all logged writes](repair_ignores_logged_revocations.md), so the second knows the correct delete.

**Test** `TestRemovalThatAnUnconfirmedRepairAppliesKeepsTheUnknownHistory`.

**Cost** The second repair needs `min_stuck_version`.
