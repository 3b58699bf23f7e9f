# A repeated restore refused a pipe with only increments of an earlier release

**Found by** an independent model-run check of the restore fixes.

**Symptom** A pipe of three increments broke in the third. The repeated command exited with 3: "the backup does not continue restore".

**Cause** Such an increment may overlap its parent, so only its trailer shows that the target has it. The first one was uploaded, and refused as older.

**Fix** That increment counts as skipped. Its refusal is reported only if no later backup reaches the target's position.

**Test** `transfer.TestRefusedIncrementIsSkippedOnlyIfItEndsBeforeThePosition` covers the condition, and the script the whole path.

**Cost** The first increment is still uploaded, and then discarded.
