# Measuring OpenSearch fairly

**Problem.** A comparison means something only if both sides get the same load and the peer is configured well. Figures below are
single runs. "Idle" means an otherwise idle 32-core AMD EPYC machine, on which two to four configurations ran at once on separate cores.

## One load generator

A second generator for OpenSearch would have drifted from the first. Instead a gateway gives OpenSearch genswitch's HTTP API, and
`internal/bench` drives both. The gateway also plays the application's database (memberships, versions, whole documents for an ACL
change), free of charge. Evidence that both sides answer the same questions: 6.93 mean hits against 6.86 to 6.91 through the
clusters, and identical means to three decimals in the engine comparison.

## Settings

| Question | Measured | Choice |
| --- | --- | --- |
| Highlighter | The first configuration, the default unified highlighter, served 8 queries per CPU-second (idle). Thread dumps showed Java's sentence `BreakIterator`. CPU ms a query on a shared machine, with a partly warm JVM: no snippet 3.8, unified with offsets 25.5, plain 14.8, unified by word 6.1 (the snippet is one word), fast vector 5.1, with `phrase_limit` 8 4.7. | Fast vector |
| Collector | `_reindex`, MB per CPU-second (idle): G1 6.2, parallel 6.6 | Parallel |
| Analysis | The same with only the tokenizer, lowercasing and Snowball: 7.0. Lucene alone: 7.6 and 8.0. | Matching chain, with a flag |
| Thread pools | Edits a second (idle): 565 with G1, 4 processors and 6 shards; 753 with the parallel collector, 12 and 12. The three changes were not separated. | The latter |
| Replication | Loading 335 MB into three copies (idle): 17.1 s by document without offsets, 9.9 s by segment with them | Segments, except in `writes` |

## Wrong guesses

- Three JVMs on 4 cores were expected to be a fair small version of `queries`. OpenSearch held 74, 0 and 73 queries a second there, against 448 to 895
  on 12 cores, so those runs were discarded. genswitch held 1,953 to 3,692.
- Postings with offsets were expected to make the default highlighter fast. Finding the matches was never its cost.
- With segment replication, a refresh does not wait for the replicas, and `_reindex` read them: the new index had 44,699 of 49,166
  documents. The final document count caught it. The gateway now waits for the replicas. Its first version waited for ever on an empty
  index, for which OpenSearch lists no replica.
- Warming a JVM with the live load failed: it never caught up with the open-loop arrivals, probably because the request threads
  starved the JIT compilers. The warm-up now uses 16 or 32 closed-loop clients.
- The plain highlighter, tried for indexes without term vectors, made some probe queries fail with `unsupported_operation_exception`.
  Runs with the other highlighters never showed that error, so it was dropped; the cause was not traced.
