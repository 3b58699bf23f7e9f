# Typo correction did not split off a short word

**Found by** an independent model-run test of public bug reports.

**Symptom** `ipaddress` did not find `IP address`.

**Cause** Each part of a split needed 3 bytes, which no page stated.

**Fix** A space may be inserted anywhere. The pair must still be adjacent in a readable document.

**Test** `search.TestTyposFindWhatTheCorrectedQueryFinds`.

**Cost** Four more candidates to count for a rare word. By itself, it raises nDCG@10 of Cranfield's misspelled queries from 0.3811 to 0.3831. It acts from cluster version 2.
