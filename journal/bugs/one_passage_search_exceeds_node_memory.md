# One search for a passage took a node past 1 GiB

**Found by** an independent model-run test of access and limits.

**Symptom** Under `technical`, one passage of 8 MB of serial numbers took 1.8 GiB. An explanation of that document took a router to 1.9 GiB.

**Cause** The whole body was analyzed with all its variants and terms, against a reservation of 12 times its size.

**Fix** A long text is [analyzed in sections](../analysis-sections.md), and only the query's terms, completions and markers are kept. Each section reserves what the result grows to, and passes a checkpoint. Explanations use the same analysis and the sectioned builder.

**Test** `search.TestLongTextHasTheHighlightsAndPassagesOfAShortOne`, `search.TestHighlightsOfALongTextStayWithinTheirReservation` and `search.TestTextWithoutMemoryIsRefused`. The case's peak is now 281 MiB.

**Cost** A search gets 413 if the matches in one text need over 384 MiB, which is about five million. Texts of over 65,000 tokens and variants are analyzed without the warm cache.
