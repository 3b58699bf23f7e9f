# The explanation of a query with many prefixes got 503

**Found by** an independent model-run test of [the single analysis](explaining_attachment_times_out.md), which caused it.

**Symptom** 2,000 prefixes on 2 MB of Base64 ran into the timeout. A text with 2.6 million matches got 413, which the previous release had explained.

**Cause** Each distinct term was compared with every prefix. The 413 was the limit on the memory of that analysis.

**Fix** The prefixes are looked up in a map. Above the limit, the text is indexed whole, as before, so nothing is refused.

**Test** `search.TestExplanationOfMillionsOfMatchesIsNotRefused`. Only the script shows the timeout.

**Cost** An explanation above the limit also pays for the abandoned analysis.
