# Phrases matched parts of unrelated identifiers

**Found by** an independent model-run test of query analysis.

**Symptom.** Under `technical`, `"v1 v2"` matched `v4 v1 v3 v2`, and `"get user"` matched `getName myUser`.

**Cause.** The parts of an identifier share one position, and the index did not say which of them are at its ends.

**Fix.** An identifier also has [marker terms](../../docs/development/formats/segment.md#part-markers). A sequence leaves a token only at its end, and enters
one only at its start. Markers are not scored.

**Test.** `TestSequenceSkipsNoPartOfAnIdentifier`; the reference search applies the same rule.

**Cost.** About 5 to 13 further postings for each identifier. Generations with `identifier_parts` get a new analysis version, and are indexed again at the
upgrade.

**Failed attempts.** Marking the inner parts instead tripled the variants of long identifiers: 698 MB instead of 285 MB for 8 MiB of them.
