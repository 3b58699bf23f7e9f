# A backup could repeat changes and break their order

**Found by** an independent model-run review of [the cut of the feed](feed_readers_starve_export.md), which caused it.

**Symptom.** Under writes, an organization's changes were not in position order, which the backup format promises.

**Cause.** Export wrote a page's changes after `next` at once. Its following round repeated them, and could bring earlier ones.

**Fix.** Export holds those changes until `next` has passed them or the export ends, and keeps the last copy of each position.
The feed itself gives them [provisional positions](feed_order_across_pages.md).

**Test.** `transfer.TestBackupHasEachPositionOnceInOrder`.

**Cost.** Memory for the writes that arrive during one request.
