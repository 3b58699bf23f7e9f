# How does a new scheme rebuild only what it changes?

## The problem

Changing one weight, or one customer's language, rebuilt every organization, and then indexed each edit twice until the old generation was dropped.

## Options

They were compared by reasoning.

| Option | Outcome |
| --- | --- |
| Hard links to the old generation's files, as in a split | The build is fast, but each edit is indexed twice, and merges soon undo the sharing. |
| One object for each organization's index, with reference counts | A file packs many organizations, so sweeps, copies and drops would all need to know each other's users. |
| Indexes named by a hash of their analysis | `--full` needs a second index with the same hash. And adding an organization to a serving index needs a scan inside it, which the code does only when it opens. |
| **The controller assigns each organization to an index when it creates a generation** | Chosen. |

An index is what a generation used to be, plus a *scope* of organizations. A replica derives all else from the configuration: an index is open while a generation uses it, and its scope is the
union of those uses. A new generation uses an index only for organizations that a ready one uses it for, so scopes only shrink. Builds, copies, splits and erasures needed no change of their protocols.

The cost is fragmentation. Override `acme`, drop the old generation, and remove the override: the first index no longer has `acme`, so it gets an index of its own. At 64 indexes, [they are joined](bugs/overrides_require_full_build.md).

## A wrong guess

I assumed that a segment does not depend on the scorer. A review of the design found that its *impacts*, the bounds by which a search skips documents, do. Five of seven pairs of scorers returned wrong top hits,
and a higher title boost lost the hits of a prefix. `computeMaxRatio` now turns the impacts of any scorer into bounds for any other. They are looser:

| Built for | Searched with | µs a query | With its own impacts |
| --- | --- | --- | --- |
| BM25, title boost 2 | Title boost 5 | 146 | 170 |
| | `k1` 2 | 229 | 145 |
| | `k1` 0.9, `b` 0.4 | 351 | 137 |
| | TF-IDF | 2,573 | 161 |
| TF-IDF | BM25 | 236 | 142 |

These are single runs of `benchmarks/engine -query-scheme` on 60,000 documents, on a busy machine. A BM25 impact says nothing useful about TF-IDF, so that search reads every match.
Refusing to share in that case was one option. Instead, merges compute impacts for the scorer of the latest search, and a segment with other impacts is rewritten once searches have spent as much on it
as the rewrite costs. That reads no text, and reuses the rule that extends segments.

## Results

`genswitch bench sharing` measures three rebuilds under live traffic. One run with 200,000 documents on 3 nodes and 6 cores, with no violation:

| Change | Create to cutover | CPU time | Indexed text | New files |
| --- | --- | --- | --- | --- |
| Everything | 7.1 s | 26.9 s | 1,348 MB | 1,451 MB |
| `title_boost` | 0.30 s | 0.47 s | 0 | 0 |
| The analyzer for 1% of the documents | 0.58 s | 0.97 s (3.6%) | 13 MB | 15 MB |

Half of the override's CPU time is what any change costs: the gate reads all rows of the store.

Three runs of `bench sharing --profile standard --warm-up 10s --serve 5s` at b3eb483d, on a machine of their own. All exited with 0.

| Change | Create to cutover, s | CPU time, s | New files |
| --- | --- | --- | --- |
| Everything | 20.0; 21.0; 40.5 | 35; 151; 0 | 10.5 GB |
| `title_boost` | 0.48; 0.67; 0.46 | 3.0; 3.0; 2.8 | 0 |
| The analyzer for 1% of the documents | 0.92; 0.91; 0.85 | 5.2; 5.1; 5.6 | 0.1 GB |

**The CPU times of the full builds are too low.** The warm-up was too short: the baseline that is subtracted probably still had the merges of the load. Against the highest of them, the override takes 3.3 to 3.7%,
so the target of 3% is not shown. The query p99 of that warm-up, directly after the load, was 181, 129 and 201 ms, which breaks the guard twice. The benchmark then judged only the phase after the first cutover.
In alternating runs, 5e41b744 took 20.2, 27.8 and 22.0 s for the full build.

## With a corrected baseline

The benchmark now waits for the merges of the load before its traffic starts, warms up, and judges the whole run. Three runs on a busy machine, all of which kept their guards; the third ran under `perf`:

    genswitch bench sharing --profile standard --documents 200000 --cores 6 --nodes 3 --routers 1 --warm-up 5s --serve 4s

| Change | Create to cutover, s | CPU time, s |
| --- | --- | --- |
| Everything | 8.17; 7.39; 7.04 | 29.90; 27.73; 28.67 |
| `title_boost` | 0.25; 0.37; 0.40 | 0.47; 0.72; 0.70 |
| The analyzer for 1% of the documents | 0.75; 0.64; 0.81 | 0.95; 0.76; 0.72 |

**The override takes 3.2; 2.8; 2.5% of a full rebuild, so the target of 3% is still missed in the worst run.**

I expected that the gate scans the whole store, and that shared indexes could skip that. It already reuses [the summary](incremental-gate.md) of the previous gate. In the third run's profile, the override's gate took
0.33 s: 0.16 for the changed rows and the memberships, 0.12 for the catalog's digests, and 0.05 for comparing indexes. Only the last concerns indexes; the others also check permissions, which no index holds. Skipping it would weaken the gate for 0.2% of a rebuild, so it stays.
Workers took 0.35 s, or 27 ns a byte, of which 0.16 s was learning the vocabulary, and about 0.12 s, partly the same, was fresh pages.
