# Before the finalization, a grant passed a refused update that conflicted with a refused put

**Found by** an independent model-run check of late fixes.

**Symptom** A put and an attribute update of one version got 429, and the grant behind them 200. The retried update got 409, and the new reader saw the attribute that it was to replace.

**Cause** Record format 4 awaits that version for both edits, so the put satisfies both. Only format 5 compares the two kinds.

**Fix** At cluster version 1, the router withholds the lines that depend on such a pair with 429, so that the retry decides.
Awaiting the next version was rejected: it would hide the document indefinitely if the attributes are equal.

**Limit** At cluster version 1, or without `Genswitch-Withholding`, a pair in a line's own `refused_edits` still counts as no conflict (`grant_passes_conflict_in_refused_edits_before_finalization`).
A sender can list edits there that have been written, and the router does not know the stored version, so the same rule would withhold that line on every retry. `import` detects the conflict itself.

**Test** `TestGrantPassesNoRefusedUpdateWithTheVersionOfARefusedPut`, and the case of this name.

**Cost** Until the finalization, the dependent lines need a retry even if both edits are outdated.
