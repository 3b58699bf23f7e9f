# Pages of the feed are not in position order

**Found by** an independent model-run check of a record.

**Symptom** Under eight writers, a reader that continued from its last change's position lost about 200 of 2,000 revocations. One that follows `next` and applies every line loses none.

**Cause** [The cut](feed_readers_starve_export.md) that keeps a caught-up reader from granting access that never existed ends a page with changes that another partition can still precede.

**Fix** None. The changelog has the upgrade step. Omitting the cut by default would bring that leak back for every reader.

**Test** The expected failure `feed_order_across_pages`.

**Failed attempts** The design of 0230392 kept both properties, but held membership writes, and exports failed on slow links.
