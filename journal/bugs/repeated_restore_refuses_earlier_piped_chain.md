# A repeated restore refused an earlier release's piped chain

**Found by** an independent model-run test of the fixes for backups.

**Symptom** The target had two increments of the chain, and the command uploaded the first again.

**Cause** Such an increment may overlap its parent, so [the first fix](repeated_restore_refuses_piped_chain.md) skipped none.

**Fix** Once the full backup has been skipped, so is every increment up to the target's position.

**Test** `transfer.TestRepeatedChainOfAnEarlierReleaseIsSkippedUpToThePosition`.

**Cost** A pipe of such increments without their full backup still cannot be repeated, since their headers do not say where they end.
