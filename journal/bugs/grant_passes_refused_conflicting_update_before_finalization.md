# Before the finalization, a grant passed a refused update that conflicted with a refused put

**Found by** an independent model-run check of late fixes.

**Symptom** A put and an attribute update of one version got 429, and the grant behind them 200. The retried update got 409, and the new reader saw the attribute that it was to replace.

**Cause** Record format 4 awaits that version for both edits, so the put satisfies both. Only format 5 compares the two kinds.

**Fix** At cluster version 1, the router withholds the lines that depend on such a pair with 429, so that the retry decides.
Awaiting the next version was rejected: it would hide the document indefinitely if the attributes are equal.

**Limit** A pair in a line's own `refused_edits` needed [another fix](grant_passes_conflict_in_refused_edits_before_finalization.md).

**Test** `TestGrantPassesNoRefusedUpdateWithTheVersionOfARefusedPut`, and the case of this name.

**Cost** Until the finalization, the dependent lines need a retry even if both edits are outdated.
