# Import and export

All figures are from a shared 32-core machine at load averages from 35 to 200, with three nodes, 12 partitions, one router and 50,418 documents of real
text (347 MB). Compare only figures in one row or table.

## An export must end under load

The feed lists each register once, at the position of its last write. So an export cannot stop at a position chosen at its start: a document that is edited
meanwhile moves past that position and is lost entirely. It has to catch up.

My first guess was that reading is so much cheaper than writing that one reader always catches up. It was wrong. One reader exported 70 MB/s from an idle
cluster while an import wrote 55 MB/s. A page is serial work: the router spent 3.9 CPU-seconds of a 4.9 s export, and merging 12 partitions makes it read
changes that do not fit in the page.

| Reader | Idle: one reader, then this one, alternately | While imports rewrite every document continuously |
| --- | --- | --- |
| Four intervals of positions at once, sized from the last page's density | 8.1, 8.1, 7.0 s; 5.8, 5.1, 4.5 s | Ended only when the load did: 38 s, 1.9 GB |
| Shards of organizations (`shard=I/N`), one for each partition | 5.1, 5.5, 4.5 s; 1.4, 1.5, 1.1 s | Ended during the load: 6.6 s, 0.8 GB |

Intervals needed no change to the API, and the commit "Add import and export" has them. They cannot solve the problem: the last page must still hold the whole
cluster's backlog, so the end depends on the serial rate. Shorter intervals with more buffering changed nothing (4.95 and 3.63 s against 4.80 and 3.54 s).

With shards, each catches up by itself against its share of the writes. They are cut by organization hash and not by partition, so that a split does not move
a register between cursors, and an erasure stays in order with its organization's writes. The costs: no single last request, so rounds repeat while they get
shorter; and a bulk load into one organization can still outrun its shard. The fix for that is a scan in key order from a pinned snapshot, which needs a new
RPC that follows splits. A [later fix](bugs/k17_export_fails_under_writes.md) pins one only for the end of the feed.

### When it cannot catch up

On three shared vCPUs, one organization of 20 MB was rewritten 59 times while the export wrote to a destination limited to 12 MB/s. One run each:

| Version | Result |
| --- | --- |
| Before | It ended 3 s after the load did: 54 s, 639 MB. |
| With a catch-up timeout, here of 10 s | It failed after 12.8 s and 146 MB, and named the organization. |

Without the limit on the destination, the earlier version caught up with a rewrite of 83 MB in 9.5 s, during the load.

| Option | Verdict |
| --- | --- |
| Stop at the position of the start | Loses every document that is rewritten before it is read. |
| Scan in key order without a snapshot | Bounded, but pairs an old ACL with newer memberships, so a restore could grant access that never existed. |
| Scan a pinned snapshot | The only one that always succeeds. It must hold back the sweep of texts on one replica for the whole export, and start again when that replica moves or restarts. Not built. |
| Fail if the lag grows | A false alarm on an idle cluster whose past was written faster than it is read. |
| Time only what follows the feed's initial end | Chosen. The stretch before it can only shrink, and writes at a share `s` of the reading rate need `s/(1-s)` times as long again. The feed's new field `latest` names that end, so no clocks are compared. |

## Import

- The command does not limit an import: it took 3.3 CPU-seconds of a 7.1 s load, and sent the same backup in 2.2 s when every line was a duplicate.
- Five operations commute, so batches run in parallel. Any other `op` is a barrier. The list names the commuting ones, so an operation added later is safe.
- A checkpoint is a record count with a checksum, not a byte offset. That works for pipes and compressed files, and notices a changed file or flag. A resumed
  import parses the prefix again.
- Resuming is explicit. A stale checkpoint that applied by itself would skip records in a wiped cluster without any sign.
- A backup file is verified before the first write. Half a backup can hold a document without its later revocation.

## Files as people save them

125 generated variants of one CSV and one NDJSON sample ran through import and export. They found two silent misreads, both fixed: a space after each delimiter
entered titles, and a `Total` row became a document. An empty NDJSON file succeeded, `7.0` was refused as a version, and the last line of an error pointed at
the file of refused lines without naming a cause. What remains is deliberate: attribute names keep their case, a JSON string of digits stays a string, and
unknown columns and formatted numbers are errors that name the fix.

A second run, of 169 variants of a CSV, a TSV and an NDJSON sample, found no new misread. CR line endings were still refused, although Excel saves them. They are now read
if the first line has one, which leaves a CR inside a quoted cell of any other file unchanged.

A test of every truncation of a backup found that one cut inside its header passed as one refused line.

## The generated client

The description passed the router's own tests, but a TypeScript client did not compile. A `default` made the generator require `operator`, `limit`, `snippets` and
`paused`; the bulk body was typed as one object; a version in a query string could not be a string, which JavaScript needs above 2^53; and a document's returned
version was typed as a number or a string. The description changed, and the generator runs with its defaults.

## Speed of 0.1.0

Three nodes, one router and the command on 18 shared vCPUs, at a load average of 70 to 100 from other work. The large input is 50,418 documents of real text, 347 MB.

| Command | Input | Wall time | The command's CPU time | Its peak memory |
| --- | --- | --- | --- | --- |
| `import` | 3 CSV rows | 0.03 s | 0.11 s | 40 MB |
| `import` | 50,418 CSV rows, 14 MB | 0.95 s | 0.67 s | 88 MB |
| `import` | large | 7.1 s | 3.3 s | 168 MB |
| `export --org` | 3 documents | 0.02 s | 0.11 s | 39 MB |
| `export --org` | 50,418 short documents | 1.2 s | 0.40 s | 45 MB |
| `export -` | large | 1.1 to 1.5 s | 1.7 to 1.9 s | 259 to 422 MB |
| `export backup.ndjson.zst` | large; the file has 112 MB | 3.4 s | 5.8 s | 318 MB |
| `export -` while imports rewrite every document continuously | large; the output has 808 MB | 6.6 s | | |
