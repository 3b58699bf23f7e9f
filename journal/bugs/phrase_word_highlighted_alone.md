# A word of a phrase was highlighted alone

**Found by** an independent model-run test of the search engine.

**Symptom.** For `"vpn token"`, the `VPN` of an underlined heading at the end of the snippet was marked.

**Cause.** A phrase was assumed to continue beyond a margin of at most 100 bytes.

**Fix.** Nothing is assumed. The analyzed text grows until it has enough tokens on both sides, and if the excerpt is too short, the whole body is read.

**Test.** `TestPhraseWordIsHighlightedOnlyInThePhrase`.

**Cost.** A phrase of over about 50 words decompresses each hit's whole body.
