# A slow sample skipped the disk check of an override

**Found by** an independent model-run test of generations.

**Symptom** With a paused worker, a generation that changes only an override was accepted without space for it.

**Cause** The controller assumed a size only if the main index was new, since it knows no organization's text.

**Fix** The node ends its own sample after 3 s, and answers with half of the text of the new indexes. The controller waits 4 s. For a node that does not answer at all, or runs the previous release, it keeps the earlier assumption.

**Test** `generation.TestSlowSampleIsReplacedByHalfOfTheNewIndexesText`.

**Cost** A creation waits 1 s longer for a node that does not answer.
