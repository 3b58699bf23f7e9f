# Pasted text

**Problem.** Agents paste a ticket into the search box. Its quotes, hyphens and capitals were read as operators, so the ticket often excluded itself.

**Method.** The 527 issues of bitcoin-data/github-metadata-backup-bitcoin-core-secp256k1, under `english`, on one node of a loaded machine. Each query is an issue's title and the first 1,000 characters of its body, with `or`. One run.

| Syntax | No hit | The issue is in the first 10 hits | Mean ms through HTTP |
| --- | --- | --- | --- |
| `operators` | 33 | 447 | 3.9 |
| `plain` | 14 | 513 | 5.1 |

Those 14 issues have no word in their title or body. `similar` took 5.5 ms on average. Its relevance is unmeasured.

| Option | Verdict |
| --- | --- |
| The router rewrites the text without operators | No change of the protocol, but it must lowercase `NOT` and drop hyphens, which changes the terms under some schemes. |
| A flag in the request, and a second splitter before the same parser | Chosen. |
| For `similar`, the document's terms with the highest tf-idf | Not built: it needs a round of statistics before the search. The start of a ticket usually states the problem. |
