# An emoticon ended a group, and full-width parentheses made none

**Symptom** `vpn AND NOT (android :) OR laptop)` and `vpn AND NOT（android OR laptop）` both returned documents with `laptop`. `laptop , OR android` required both words.

**Cause** The emoticon's parenthesis paired with that of the group. Full-width parentheses were punctuation, although the quotes of those keyboards were syntax.
The comma was the operand of `OR`, and was dropped with it.

**Fix** A word such as `:)`, `;)` or `:-(` takes no part in the pairing, and `（ ）` do. Punctuation without a term is no operand. A keyword before a group is found without scanning the rest of its word, which was quadratic for `AND()AND()...`.

**Tests** Four cases of `TestQuerySyntax`.

**Not fixed** A nested expression evaluates a repeated prefix or phrase each time. Queries of 16 KiB with `total`, on 100,000 documents of 65 words in one partition, took these CPU times (one run each):

| Query | Seconds |
| --- | --- |
| Words joined by `OR`, or groups of three words | 0.2 |
| Prefixes of one letter, or phrases, joined by `OR` | 0.7, 0.8 |
| Phrases that end with a prefix, joined by `OR` | 2.4 |
| Prefixes, nested 32 deep | 2.5 |
| `(a* OR -a*)(b* OR -b*)...`, and four similar forms in which no group narrows the candidates | Over 7.5: the router answers 503, and the node stops the search |

The node's peak memory rose from 160 to 191 MB over all of them.
