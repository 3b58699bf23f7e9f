# Three leads in search

| Lead | Result |
| --- | --- |
| A Devanagari prefix missed a correction. | Of 1,500 random prefixes with one edit, `simple` missed none and `multilingual` five. In each of the five, the word or the prefix has `न` or `र` before a nukta, which compose to one letter, `ऩ` or `ऱ`. Edits count letters of the index, so those were two edits. Nothing was changed. |
| 73 of 2,699 queries under `or` differed from a tester's model, the shortest in nested negations. | That model was not kept, so this was not repeated. The project's reference has such queries, and agrees with the engine. The rule is the manual's: under `or`, any expression other than words alone must match. |
| 3,200 prefixes with passages on a huge document got 503. | Not reproduced: 8 MB of words took 2.7 s. But each chunk cleared and summed a score for every prefix, so 2.6 million paragraphs came near the timeout. A chunk now visits only the prefixes that it completes, in the same order, which took a whole run of that case from 9 s to 3 s. No score changes. |
