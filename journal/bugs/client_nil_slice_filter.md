# A nil slice in a Go filter matched null instead of nothing

**Found by** an independent model-run test of the clients.

**Symptom.** A filter by an empty list of teams found the tickets whose team is null.

**Cause.** The client encoded a nil slice as `null`.

**Fix.** In a filter, it is `[]`.

**Test.** `TestNilSliceInAFilterIsAnEmptyList`.

**Cost.** None.
