# Two bulk lines with too many attributes took a router past 2 GiB

**Found by** an independent model-run test of access and limits.

**Symptom** Each put had 61 MiB and six million attribute names.

**Cause** The content hash and the scope of an invalid line were read by decoders that keep every name, to detect duplicates.

**Fix** Neither reads beyond [262,144 members and elements](search_ranges_exhaust_router_memory.md). Such a line has the hash of invalid content, and its `op`, `org` and `id` count only if they precede that point.

**Test** `router.TestMillionsOfJSONItemsAreRefusedInBoundedMemory`.

**Cost** If those names follow that point, the line is treated like malformed JSON, and withholds more of its request's later grants.
