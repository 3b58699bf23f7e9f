# Where synonyms live, and how partitions agree on a query

## Problem

Synonyms must hold from their acknowledgement, in every generation, and survive splits, snapshots, backups and erasure. Three more features also make a query's meaning depend on data:
whether `status` is an attribute, which words correct a typo, and today's date. The partitions of a split organization, and the pages of a cursor, must all parse the same query.

## Storage

The rejected options were not built.

| Option | Verdict |
| --- | --- |
| In the control group | Searches do not wait for it, so an acknowledged write would not hold at once. |
| A copy in every partition | A write would need a transaction across partitions. |
| A new table in the home partition | Splits, snapshots, audits, cuts, restores and erasure would each need a case. |
| The attribute update of the document with the empty ID | Chosen. Its key is the home key, it is never live, and all of those treat it as any row. |

## Agreement

One value, the expansion, has everything that parsing takes from data. It travels inside the term statistics, which already reach every partition, cursor and explanation.
The lower bound is no further round for a query that uses none of it, and that is met. A query of a split organization that a synonym touches costs one more round of statistics: 1.03 times the CPU time.
Asking the home partition first would have cost every query that round.

A synonym's terms take the higher of their own and the typed word's document frequency. Otherwise a rare synonym would outrank the word that was asked for.

## Content types

`strip_html` had to guess whether `<help@example.com>` is markup. A put now declares it, in two spare bits of the stored title length, so the digest, the log, snapshots and builders needed no new field.
Deleting the guesser would change the terms of released generations, so it remains for texts without a declaration.

## Which names are attributes

At first `name:value` was a condition if any document had that attribute. An unreadable document could then turn a user's hits into none, or into a 400.

| Option | Verdict |
| --- | --- |
| Always a condition | `error:timeout` would stop finding that text. Not built. |
| For each document, the condition or else the text | The evaluator would need a disjunction of a filter and a term. Not built. |
| A condition if a readable document has the name | Chosen. A scan of the user's grants stops at the first such document. |

In a split organization it takes no further round if the home partition has such a document, and up to two otherwise.
Among 100,000 documents, of which the user read 90,000, a common name cost about as much as the equivalent `filter`. A name of one old document took 10.7 ms in place of 4.8 (medians of 15 searches, one run on a busy machine).

The first version restarted until the user's memberships stood still. Under about 2,700 changes of them a second, one search took 5.5 s. It now settles for a stale answer, by the rule of the scoring rounds.

## Costs that multiplied

| Input | Before | After | Change |
| --- | --- | --- | --- |
| 16,000 entries with one first word, and a query that repeats it 8,000 times | 4.5 s without yielding | 0.02 to 0.09 s | A trie of the entries' terms |
| Passages of a 2 MB body for 2,500 prefixes | 503 after 7.5 s | 0.38 s | A map of the prefixes |
