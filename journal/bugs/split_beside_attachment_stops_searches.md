# A split beside a slow text stopped the searches of several organizations

**Found by** an independent model-run test of the core.

**Symptom** An organization was split while 8 MB of Base64 was indexed. Its searches got 503 for 12 s, and so did those of an idle organization in a new partition.

**Cause** A child answered nothing before the first round of each organization, which includes the parent's backlog. A second split took the child for an unfinished build, whose scan delays all first rounds.

**Fix** An organization that inherits all its segments from a serving index also inherits the timestamp of its backlog, so it answers `stale`, like its parent. Such a child counts as serving in its own split.
The gate still waits for the first rounds.

**Test** `TestDescendantsOfServingIndexAnswerBeforeTheirFirstRounds`, and the case of this name.

**Cost** After a split, a first round of over a second gives stale answers instead of a wait.
