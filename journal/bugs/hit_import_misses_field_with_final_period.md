# A `--field` whose path ends with a period matched nothing

**Found by** the model-run test of the fixes to bulk requests and imports. No release had it.

**Symptom** `--field 'No.=attributes.number'` imported no value, and the member of `--field 'body.=-'` joined the readable body.

**Cause** [A fix](opensearch_import_drops_denial_of_unusual_hit.md) removed the final periods from a hit's names, but not from the paths of the rules.

**Fix** Names stay as they are. Removing the periods on both sides would merge two keys of a flat object, and could grant access.

**Test** `opensearch.TestDenialBelowANameWithFinalPeriodsIsMappedOrRefused`, and the case of this name.

**Cost** None.
