# After a split, each page of the feed scanned all earlier changes once for each child

**Found by** an independent model-run test of the core.

**Symptom** With 400,000 documents in a partition, splitting another, empty organization into 64 made a page take 1.4 s instead of 0.06. With 256, every page was 503.

**Cause** Children share their ancestors' position entries, and skipped those of relatives without a bound. A child that owned none scanned all of them for every page.

**Fix** A read ends after skipping 64 entries for each change that it may return. That alone left 0.8 to 2.8 s for a page: whenever no change was buffered, the router read
every incomplete partition again, with a doubled limit. It now first reads those whose last read found changes.
With 256 children and `GOMAXPROCS=2`, a page takes 0.24 to 0.53 s, and 0.11 to 0.16 s if the split precedes the documents.

**Tests** `store.TestReadOfChildEndsAmongPositionsOfItsParent` and `router.TestFeedDoesNotScanEmptyPartitionsBeyondItsPage`.

**Cost** Passing the entries of relatives takes a round trip for each 64,000, and up to seven more at the start of a page. Each child still scans them once for a whole export.
