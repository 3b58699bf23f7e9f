# Which bugs of searches, indexing and repairs stay open, and why?

| Case | Why it stays |
| --- | --- |
| `earlier_repair_forgets_its_mistake_before_finalization` | At cluster version 1, a replica of 5489277e may apply any record, and all replicas must get its result. That release closes the register for this write, and drops the mistake's hash at any write of the register. No later state tells the mistake from a revocation with its version, which must close. A leader could answer the write without proposing it, but only until that first write, and only if it has this release. That was not built. The failure hides a document, and `repairs` lists it. |
| `memory_grows_with_core_count` | The script allows 1,066 MiB, and one run with `GOMAXPROCS=32` on three cores took 1,773. [Sizing](../docs/sizing.md) has planned 64 MiB for each core beyond 8 since before 5489277e, which is 2,602 MiB here, and under a limit of 1 GiB a node sizes itself for four cores. 32 workers of 27 MiB alone leave the node 200 MiB of the script's figure. Meeting it means using a quarter of the cores for builds on a machine with free memory, so the script and the code are unchanged. |
| `title_correction_outranks_exact_title` | Two rules meet. `title:` changes no score, so the body's `form` counts in full, and the correction makes that document a hit. A fix needs a weight for each field in terms, prefixes, boosts and the reference, and would reorder the exact hits. It was not built. |
| `many_matching_identifiers_refuse_passages` | The best chunks are chosen from all occurrences of a text, which are held at once. Sections cannot be scored in turn, since respellings arrive in a second pass. It was not built. |
| `late_volume_loses_text_after_peers_restart` | A node that deletes a replica sends only the texts that others know to be damaged. Any removal has this risk for damage that no pass has found yet. A fix needs removed replicas to stay readable for peers until those have verified their texts. [That was not built](last-intact-text.md). |
| `change_to_tfidf_slows_searches`, [fixed later](bugs/change_to_tfidf_slows_searches.md) | [Shared indexes](shared-indexes.md#a-wrong-guess) chose it over a full build, which `--full` still gives. Not sharing would break the promise that a change of the scorer rebuilds nothing. With three common words and 100,000 documents, 200 searches took 8.1 and 8.5 s of CPU time, against 0.13 and 0.24. |

## Leads that did not reproduce

| Lead | What ran |
| --- | --- |
| `title:form` with typos loses hits under a `title_boost` of at most 0.1 | Boosts from 0 to 1, under four presets against the reference, and under two analyzers on a cluster with cursors. No hit was missing. The runs found the order above. |
| A query that repeats a prefix six times is answered wrongly or refused | 11,200 queries with 4 to 10 repetitions, also in groups, exclusions, phrases and `title:`, equaled the reference. On a cluster, 5 to 9 repetitions had the hits of one. |
| The names of removed overrides exceed 128 KiB | By reading only: the creation is refused with "set full", as [the manual](../docs/rollout.md) says, and a full build empties the list. |
