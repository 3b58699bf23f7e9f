# `export` failed on a slow link

**Found by** reading.

**Symptom** A page of several MiB never arrived within the router's limit of 10 s plus 2 s for each MiB, so each retry failed too.

**Cause** The client could not ask for less.

**Fix** `max_bytes` lowers the size of a page. After a slow one breaks off, `export` asks for 32 KiB, and doubles that with each fast page. A router of the previous release refuses the parameter, and is asked again without it.

**Limit** One document must still cross the link within that limit, as in `import`, which already divides its batches. The limit keeps a stalled client from holding a router's memory.

**Test** `TestExportRequestsSmallPagesAfterASlowOneBreaksOff`. Through a proxy of 100 KB/s, an export of 8 MB failed after 121 s before the fix, and took 102 s after it.

**Cost** A small page still reads up to 1 MiB from its node.
