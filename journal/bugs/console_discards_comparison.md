# The console discarded a comparison when another generation changed

**Found by** an independent model-run test of the console in Chromium.

**Symptom** The results, a running comparison and the selection of g1 and g3 vanished when g4 became ready or was dropped. Opening "Synonyms…" erased the results too.

**Cause** Any change of the list reset everything. The synonyms button used the results for its own messages.

**Fix** Each output remembers its generations, and is replaced by a note only if one of those is gone. Two selected generations stay selected. The button has an output of its own.

**Test** `TestSearchAndComparisonShowWhatTheAPIAnswers`, steps "other generations" and "canceled synonyms".

**Cost** A new generation is no longer selected by itself while two others are.
