# Journal

One entry for each key decision: the problem, the options with their measurements, and what failed. Figures, package names and test names
are those of the commit and machine that an entry describes.

[bugs/](bugs) has one entry for each bug: who found it, how it showed, its cause, the fix, the test and the cost. An entry gives the state at its time;
[Known issues](../docs/known-issues.md) lists what is open now.

## Rebuild and cutover

| Entry | Question |
| --- | --- |
| [Baseline](baseline.md) | How fast was the first version that kept every promise? |
| [Figures of 0.1.0](figures-0.1.0.md) | What did the first release measure, also at large scale? |
| [Who builds a generation](who-builds.md) | Does each replica index for itself, or copy? How large is a unit? |
| [Build priority](build-priority.md) | How does a build use idle cores without slowing queries? |
| [Build pipeline](build-pipeline.md) | What do nodes spend on a build, and who builds when a peer or the network is slow? |
| [The worker](worker.md) | Where does a build worker's time go, and what did each change gain? |
| [Vector kernels of the worker](worker-kernels.md) | What did AVX-512 and prefetches gain, and what is left? |
| [Decompression](decompression.md) | What would a decoder beside the library's gain for stored texts? |
| [The cost of a build](build-cost.md) | Where do a machine's core-seconds go, what makes the tail, and which savings do not pay? |
| [Remote workers](remote-workers.md) | Who builds for a copyset that searches saturate? |
| [Workers and round trips](worker-yield.md) | Do the workers or the copies of a build delay requests, and what helps? |
| [Indexing scheduler](indexing-scheduler.md) | How do organizations share indexing, and when is a segment file written and unmapped? |
| [Segment size and batches](segment-size.md) | How large are segments, when is an edit indexed, and what does the gate wait for? |
| [One load controller](load-controller.md) | How does background work share the disk, the network and the cores with requests? |
| [Runs on nine machines](medium-runs.md) | How fast is the main job on separate machines, and what breaks its guards? |
| [Rebuild roofline](rebuild-roofline.md) | Where does a rebuild's time go, and why are its targets missed? |
| [Time breakdown](time-breakdown.md) | How far is each phase of the main job from its limit, and what do the nodes do meanwhile? |
| [Cutover](cutover.md) | How do the gate, the route and the rollback work? |
| [Staged rollout](staged-rollout.md) | Who decides an organization's generation, and what does a rollback undo? |
| [Required preconditions](required-preconditions.md) | How can a late control request never undo a later one? |
| [Catalog and read barrier](catalog-and-read-barrier.md) | Why can a generation that is behind never leak or resurrect a document? |
| [A faster rebuild](faster-rebuild.md) | Why did a rebuild leave cores idle, and what did each change gain? |
| [Shared indexes](shared-indexes.md) | How does a new scheme rebuild only what it changes? |
| [Incremental gate](incremental-gate.md) | How does the gate read only what changed, and what does it no longer see? |
| [Cold workers](cold-workers.md) | Why are short builds of real text slow, and what did each change gain? |
| [Interrupted builds](interrupted-builds.md) | What does a power loss, a restart or a slow node cost a build? |
| [Estimating a build](build-estimate.md) | How is a build's time predicted, and how wrong is it? |
| [Majority gate](majority-gate.md) | How does a cutover proceed without a slow replica? |
| [One pacer](one-pacer.md) | When does slowing background work down help serving? |
| [Copies in a build](build-copies.md) | When is a unit indexed twice, and how do a dozen readers get it? |
| [Cold starts](cold-starts.md) | What was cold in the first seconds of traffic, and what only seemed to be? |
| [Warm generations](warm-generations.md) | How does a switch find its generation warm? |
| [Stalled writeback](stalled-writeback.md) | Why were cores idle in builds with slow syncs? |

## Text and the index

| Entry | Question |
| --- | --- |
| [Analysis](analysis.md) | How is text analyzed quickly, with one definition of each scheme? |
| [Presets](presets.md) | How does a cutover to a preset lose no hit, and at what cost? |
| [Index](index.md) | What does a segment hold, and how do statistics stay exact? |
| [Stored impacts](impacts.md) | Why was the engine slow on large organizations, and what did a new format gain and cost? |
| [Position lists](position-lists.md) | How did the index get a fifth smaller, what did phrases, prefixes and lists gain, and why are paragraphs still slow? |
| [Query syntax](query-syntax.md) | Why is a query clauses of sequences, how is a prefix scored, and why do scores have their own logarithm? |
| [Boolean queries and timestamps](boolean-queries.md) | How are `NOT`, parentheses and relative times evaluated? |
| [Query engine](query-engine.md) | What made queries faster on large organizations, and where is Lucene faster? |
| [Helpdesk search](helpdesk-search.md) | How do prefixes, totals, sorting, HTML, erasure and repair fit in? |
| [Cold reads](cold-reads.md) | How do queries stay fast when the indexes are six times the page cache? |
| [Mapped damage](mapped-damage.md) | How does a search know that the bytes it read were the verified ones? |
| [Block cache](block-cache.md) | Should a node map its index, or own a cache of it? |
| [Extended segments](extended-segments.md) | What do an order by audience, chunk lists and a phrase filter gain and cost? |
| [Large organizations](large-organizations.md) | Stored chunk lists, derived ones, or a ranked index? |
| [Short queries](short-queries.md) | What do words, phrases, totals and facets cost, and how far is that from the limit? |
| [Hot partitions](hot-partitions.md) | What do derived impact maps, larger segments and further cores gain, and when can a node afford them? |
| [Pasted paragraphs](long-queries.md) | How is a query of many terms exact and cheap from its first run? |
| [Pasted text](pasted-text.md) | How does a pasted ticket find itself? |
| [Query expansion](query-expansion.md) | Where are synonyms stored, and how do partitions agree on a query? |
| [Typos](typos.md) | How are typos corrected without revealing unreadable words, and at what cost? |
| [Ranking](ranking.md) | Which boosts, spellings and parameters do the presets have? |
| [Columns](columns.md) | How are filters, sorts, totals, facets and groups answered for every match? |
| [The engine's worst cases](engine-gaps.md) | What fixed them, and what failed to lower the mean? |
| [Analysis in sections](analysis-sections.md) | How is a large text indexed in bounded memory, with the same terms? |
| [Query rules](query-rules.md) | How do typos, synonyms and conditions agree, also during an upgrade? |
| [Text filters](text-filters.md) | How are words found across line breaks, color codes and ruby annotations? |
| [Limits of analysis](analysis-limits.md) | Which reports about prefixes and HTML need no change? |
| [Leads in search](search-leads.md) | What became of three suspected defects? |

## Serving requests

| Entry | Question |
| --- | --- |
| [Router](router.md) | How are JSON, cursors, the feed and changing memberships handled? |
| [The router's CPU time](router-cpu.md) | What does a request cost besides its work? |
| [Request path](request-path.md) | What does a query cost outside the engine? |
| [Queries over many partitions](fan-out.md) | Which messages can a query do without, and why is one read barrier enough? |
| [Query protocol](query-protocol.md) | How are the rounds of a search checked, shared between organizations, and made cheaper? |
| [Compared values](compared-values.md) | Which values may one process compare with those of another? |
| [Messages, wake-ups and syncs](messaging.md) | Why did moving messages take half of the live load's CPU time? |
| [Overload](overload.md) | What is refused, so that revocations are not? |
| [Awaited text](awaited-text.md) | How does a revocation get past a refused edit? |
| [Isolation](isolation.md) | What do four floods, or one impaired node, cost the other organizations? |
| [Slow clients](slow-clients.md) | How does a router keep stalled uploads and floods from locking others out? |
| [Stalling machines](stalling-machines.md) | What sets the p99 while machines stall, and during a build? |
| [Server choice](server-choice.md) | Which router and which replica get a search? |
| [Load spreading](load-spreading.md) | How does a busy organization use all its replicas? |
| [Slow routers](slow-routers.md) | How does a load balancer find a slow router? |
| [Two rounds](two-rounds.md) | How few rounds can a split organization's search take? |
| [Statistics table](statistics-table.md) | Where do a large organization's statistics come from? |
| [Fields and sections](overlays.md) | How does a search match text that only some requests may see? |
| [Storage of sections](section-storage.md) | How are sections stored, and how do their permissions follow the rules of an ACL? |
| [Noise in scores](score-noise.md) | How do scores hide a document that the user cannot read? |
| [One round](one-round.md) | Can a split organization's search take one round? |
| [Witnesses](witnesses.md) | Can a search do without its read barrier? |
| [The tail of reads](read-tail.md) | Why does the largest organization need several round trips under load? |
| [Goodput](overload-goodput.md) | What keeps goodput up under overload, and searches fast beside an import? |
| [Search scheduling](search-scheduling.md) | Which search runs next on a busy node, and which one is refused? |
| [Degraded requests](degraded-requests.md) | Why were requests stale or refused while the cluster had idle cores? |
| [Edit costs](edit-costs.md) | What do an edit and a hit cost in a replica, and why is there no mutable tail? |
| [Bulk window](bulk-window.md) | Why did a bulk load leave the cores idle? |
| [Load rounds](load-rounds.md) | How does a bulk load build its final segments once? |
| [Refused lines](refused-lines.md) | What may follow a line that was refused? |
| [Deferred edits](deferred-edits.md) | How do puts and memberships alternate across partitions without a round trip each? |
| [CPU time of serving](serving-cpu.md) | Where do the live load's cores go, and why would one message loop not reach 3 cores? |
| [Limits of serving](serving-limits.md) | Can serving outside ranking be halved, and what do packets and the result cache cost? |
| [Pacing bulk work](bulk-pacing.md) | How do imports and returning nodes leave the cores to searches? |
| [Search load on nine machines](search-load.md) | What delays searches during a build? |
| [Lines without an ID](lines-without-id.md) | May a put with an ACL pass an invalid line without a readable ID? |
| [Withheld lines](withheld-lines.md) | What happens to the lines after an invalid or conflicting one? |
| [Calls of waiting requests](extra-calls.md) | Why did an overload outlast its cause, and what bounds it now? |
| [Limits under overload](overload-left-open.md) | Which reports of overload need no fix in the router? |
| [Grouped memberships](grouped-memberships.md) | Can a split organization's alternating lines avoid a commit each? |
| [Limits of searches](search-limits.md) | Which bugs of searches, indexing and repairs stay open, and why? |
| [Limits of writes](write-limits.md) | Which suspected defects of writes and the feed stay, and why? |
| [Acknowledgment behind a large text](acknowledgment-behind-large-text.md) | Should a put wait for the indexing of another client's attachment? |

## Storage and replication

| Entry | Question |
| --- | --- |
| [Change log](change-log.md) | How do many Raft groups share one write-ahead log? |
| [Structure of the change log](change-log-structure.md) | How were `Group` and `Host` split? |
| [Log width](log-width.md) | One log or many? |
| [Old disks](old-disks.md) | How does a node prove that its disk is current? |
| [Partial failures](partial-failures.md) | How does a partition serve past a broken link, or one full or slow disk? |
| [Divergence](divergence.md) | How do replicas notice that they differ? |
| [Two histories](two-histories.md) | How do nodes detect that restored disks have started a second history? |
| [Periodic audit](periodic-audit.md) | How is a register found that has changed without a record? |
| [Document bodies](document-bodies.md) | Where are texts stored? |
| [Write path](write-path.md) | Where does the time of an edit or a bulk load go? |
| [Catalog memory](catalog-memory.md) | How much heap does a document take? |
| [Repairs](repairs.md) | How does a lowered version survive replay, and how do attribute updates commute? |
| [Register epochs](register-epochs.md) | How does one merge function decide every write and repair? |
| [Erasure](erasure.md) | How does erased data leave every file without stalling apply? |
| [Missed erasures](missed-erasures.md) | How is data erased from copies that the log does not reach? |
| [Majority reads](majority-reads.md) | How does a read barrier pass without the leader? |
| [Message counts](message-counts.md) | Which frames of an edit could go, and do links beat gRPC? |
| [Fence ranges](fence-ranges.md) | Which versions does a repair fence? |
| [Adopted memberships](adopted-memberships.md) | Whose replies count in a membership that is ahead of the log? |
| [Last intact text](last-intact-text.md) | How does a returning volume keep the last intact copy of a text? |
| [Limits of replication](replication-limits.md) | Which suspected losses are no bugs, and which have no fix? |
| [Interrupted transfers](interrupted-transfers.md) | Why does a slow snapshot never complete beside erasures? |

## Cluster and operations

| Entry | Question |
| --- | --- |
| [Splits](splits.md) | How does a partition split while it serves? |
| [Batches of edits](edit-batches.md) | When may an edit wait for others, and what does a write still cost? |
| [Huge code pages](huge-code-pages.md) | What do huge pages for the executable gain? |
| [Partition sizes](partition-sizes.md) | How many partitions should an organization have, whatever the order of its load? |
| [Copies](copies.md) | How does a new or returning replica get its data? |
| [Expected load](expected-load.md) | Which layout keeps every node near the mean from the first query on? |
| [Late loads](late-loads.md) | Why did a load fill one copyset's disks while 97 nodes had space? |
| [Readers](readers.md) | When does a partition get a read-only replica? |
| [Placement](placement.md) | Which replica moves, and when is it ready? |
| [Coordination](coordination.md) | What do idle groups, the map and the controller cost with many nodes? |
| [Failover](failover.md) | What do queries see when a node is killed, paused, slowed or restarted? |
| [Access](access.md) | How is a token revoked on stateless routers? |
| [Token checks](token-checks.md) | How is a revoked token refused without trusting a clock? |
| [Cluster ID](cluster-id.md) | How does a process without data know its cluster? |
| [Cluster version](cluster-version.md) | What must a release hold so that the next can run beside it? |
| [Mistakes of clients and operators](client-mistakes.md) | Which inputs left access in place, and how does a client leave a paused router? |
| [API types and the PostgreSQL example](integration.md) | Where is a field declared, and which version is safe for a database? |
| [Backlogs in the PostgreSQL feeder](feeder-backlogs.md) | How does a backlog pass a slow link without delaying live edits? |
| [The repair command](repair-command.md) | How does one command read the source between the two steps of a repair? |
| [Import and export](import-export.md) | How does an export end under load, and an import resume? |
| [Import order](import-order.md) | In which order are an import's batches sent under overload? |
| [An import that does not guess](import-without-guessing.md) | What does an import do with unnamed lines, derived deny fields and arrays of comments? |
| [CSV headers](csv-one-header.md) | Why does each CSV file have exactly one header? |
| [Cuts](cuts.md) | How does a backup capture one instant of a split organization, and detect a lost history? |
| [Restores](restores.md) | Why does a restore replace state, and never merge? |
| [Deployment](deployment.md) | What of the container file and the systemd units has run? |
| [Copysets](copysets.md) | How does a default cluster split and place an unknown corpus? |
| [Hundreds of routers](many-routers.md) | What grows with routers times nodes? |
| [Indexes larger than memory](dense-profile.md) | What does a paging node read for a search and for a build, and what must the format change? |
| [Memory budget](memory-budget.md) | How should a node divide its memory? |
| [Import from OpenSearch](opensearch-import.md) | How does it resume while the index changes? |
| [Backup repositories](repositories.md) | How do backups reach object storage, forget an erased organization, and feed a standby? |
| [Certificate rotation](certificate-rotation.md) | How does the internal certificate change without a restart or new tokens? |
| [Vacant partitions](vacant-partitions.md) | Which partitions can be removed after an erasure? |
| [Bulk load on separate machines](bulk-machines.md) | What limits its rate? |
| [Promotion](promotion.md) | When does a standby open? |
| [Earlier exports](earlier-exports.md) | What can a restore of an earlier release's export not guarantee? |
| [Copyset exchanges](copyset-exchanges.md) | Why do an upgraded cluster's replicas stay outside copysets? |
| [File modes of a repository](repository-file-mode.md) | Why can only one user read a directory repository? |
| [Limits of recoveries](recovery-limits.md) | Which defects of recoveries, tokens and the audit log stay, and why? |
| [Deleting cluster version 1](version-1-deletion.md) | How does the data of earlier releases open without their behavior? |

## Testing and reviews

| Entry | Question |
| --- | --- |
| [History checker](history-checker.md) | How is a record of requests checked against the promises? |
| [Chaos](chaos.md) | Which bugs did seeded faults find? |
| [The simulator](simulator.md) | How do real nodes run in virtual time, and why did seeds not repeat? |
| [Open bugs](open-bugs.md) | Which bugs stay open: tried and failed, unfixable, or not reached? |
| [Steal time](steal-time.md) | Why did CI fail on a commit that had passed? |
| [The duration of CI](ci-duration.md) | How does CI fit in 15 minutes, without depending on the machine's speed? |
| [The Raft adapter](raft-adapter.md) | Where do the forged Raft messages live? |
| [Intermittent tests](intermittent-tests.md) | Why did tests fail at times, and which run on a fake clock? |
| [The duration of the tests](test-duration.md) | Where does their time go, and which run only in CI? |
| [Intermittent tests of consensus](intermittent-consensus-tests.md) | Why did tests of the node and the change log fail at times? |
| [Faults on separate machines](real-machine-faults.md) | What happens under load when whole machines fail? |
| [Independent promise check](promise-check.md) | What does a black-box check, written from the docs, find? |
| [Promise check of witnesses](promise-check-witnesses.md) | Do the promises hold with witnesses, tables and staged snapshots? |
| [Promise check of sections](promise-check-sections.md) | Can a section be read, and do the promises hold with fewer rounds and frames? |
| [Protocol model](protocol-model.md) | Do the barrier, the gate and the route hold in every interleaving? |
| [End-to-end tests](end-to-end-tests.md) | Can the tests on real processes fail, and what do they cost? |
| [Review of the safety-critical code](library-review.md) | Which defects did reading find? |
| [Review of the design](design-review.md) | What was written twice, dead or misplaced, why were the tests slow, and how were the largest types split? |
| [Second review](second-review.md) | What did an independent review of the changes since 0.1.0 find? |
| [Mixed histories](mixed-histories.md) | How is a mix of repairs, backups, restores, splits and overload checked? |
| [Independent tests](independent-tests.md) | What did the tests of 0.3.0 and of its fixes run and find? |
| [A throttled node](throttled-node-test.md) | Why did one test of the benchmark fail once? |
| [Restored tests](restored-tests.md) | Which tests had been weakened, and what do they check now? |
| [Contradictions between pages](page-contradictions.md) | Which statement of each pair holds? |

## Measuring

| Entry | Question |
| --- | --- |
| [Corpus](corpus.md) | Is the synthetic text as hard as real text? |
| [Peer benchmark](peer-benchmark.md) | How is OpenSearch measured fairly? |
| [The `standard` profile against 0.1.0](one-machine-runs.md) | How fast is the main job on one machine, in every run? |
| [What the correctness fixes cost together](cost-of-fixes.md) | Is the main job slower than in 6ac343d? |
| [Wide profile](wide-profile.md) | What limits a run with tens of millions of documents? |
| [50 million documents on 96 machines](large-runs.md) | What breaks at scale? |
| [dabfccc8 at full size](full-size-dabfccc8.md) | Where does the time go on 100 machines, under the full load? |
| [Spreading at full size](full-size-spreading.md) | What holds on 100 machines with spreading, tables and one round, and what stands in the way? |
| [Witnesses at full size](full-size-witnesses.md) | Which share of the load holds through a job on 100 machines, and at which rate? |
| [One round at full size](full-size-one-round.md) | Do one round, early readers and cheaper writes hold the full load? |
| [Divided generators](divided-generators.md) | How do several machines send one organization's requests without a weaker check? |
| [Stalls of virtual machines](virtual-machine-stalls.md) | Why do the test machines lose cores, and which threads wait longest? |
| [Causes of slow round trips](round-trip-causes.md) | Which part of a build slows the network, and does a setting help? |
| [A quarter of the size](quarter-size-runs.md) | What limits 24 machines at the full load, and how do they take faults? |
| [Hot nodes on one machine](hot-profile.md) | Which setting reproduces them? |
| [Slow machines on one machine](uneven-profile.md) | How are slow machines reproduced cheaply, and what do they break? |
| [Search profiles](search-profiles.md) | Where does a slow search spend its time, and what does recording that cost? |
| [Sizing model](sizing-model.md) | What do those runs predict for 900 million documents, and with what error? |
| [Fixes for large clusters](large-fixes.md) | Why were catch-up, the gate and the cutover slow there? |
| [The main job after 0.2.0](main-job-runs.md) | What did `standard` and `uneven` measure as serving was redesigned? |
| [`quarter`](quarter-runs.md) | What must a run on 24 machines answer? |
