# The order of an import's batches under overload

**Problem.** A batch waited until every earlier one with a common document was written, so [a refused edit withheld later revocations](bugs/import_withholds_batch_of_revocations.md).
Only new members waited for ACLs, so [a removal from a denied group passed a refused ACL](bugs/membership_passes_refused_acl.md). And each such new member took its own request.
A router now orders the lines of one request, and hides a document until its awaited version. The import must do the same across requests.

| Option | Verdict |
| --- | --- |
| One request at a time | Needs no order among batches. But every CSV row has an ACL, so every import would be serial. Not measured. |
| One serial stream for each hash of documents | A membership change is a barrier across all streams, and a checkpoint is no longer a prefix. |
| After any refusal, send each put's ACL and `await_text` | Hides documents although no permission has changed, and moves a refused import's whole rate into the permission class. |
| A batch follows only the permission changes of the batches that it depends on, and sends ACLs and awaits where a later line needs them | Chosen. Three sets of hashes for each batch remain of the dependency tracking. |
| Also spool refused edits, and read to the end | Every revocation of any file would be sent. But 429 would no longer slow an import, and one membership line would hide all of its unwritten documents. The import holds 64 MiB instead, and then stops reading. |

Three things were not obvious:

- A proxy can refuse a whole request, revocations included. So after a failure, a batch sends its permission changes without any text.
- A batch that repeats edits must give up its slot, and must not keep its written records. Otherwise eight refused edits stop the import.
- An invalid edit is never written, so a later grant would show the text that it should replace. The import remembers 100,000 of those, and ends at a grant after more.

An invalid or conflicting permission change stops nothing, as in a bulk request: one typing error would otherwise withhold every later revocation.

## Checks

`TestImportUnderOverloadShowsOnlyWhatTheSourceAllowed` imports 400 random histories into a model that delays, refuses and loses requests. It failed on each of 11 planted bugs, at the latest with seed 95:
no awaited version in `set_acl`, none from earlier batches, none with a put's ACL, an attribute update awaited as a text, no await before a membership, none before a removal, an await before every line,
no ACL for a refused put, and each of the three dependencies between batches omitted.

On a node whose low disk refused every put, a file of 45,007 lines revoked two documents and exposed none of three redacted ones. After space returned, `--resume` showed their new texts.

| 2,000 times a put, its ACL and a new member | Seconds before | Seconds after |
| --- | --- | --- |
| Alternating | 26.3, 34.4, 35.2 | 1.2, 0.5, 1.3 |
| Members last | 0.4, 0.5, 0.6 | 0.9, 0.3, 0.7 |
| Alternating, in an organization of four partitions (one run) | 42.9 | 40.5 |

These are from a shared machine at load averages of 70 to 221. The last row is open: the router needs a round trip for each alternation.
That run first failed after 60 s, although each request wrote some lines. The timeout now starts again after any progress.

The import's code grew from 1,359 to about 2,000 lines, without the CSV reader. I had expected it to shrink, but several inputs, validation and these rules outweigh the deleted replay of repairs.
