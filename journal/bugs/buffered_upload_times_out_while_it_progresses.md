# An upload through a buffering proxy times out while it progresses

**Found by** an independent model-run test of [the fix for slow links](large_document_fails_on_slow_link.md).

**Symptom** Through a local TCP proxy, `import` of 2 MB at 14 KB/s exited with 4 after 121 s. The document was not written.

**Cause** Progress is what the socket accepts. Loopback buffers take megabytes at once, and the client then sees nothing for a minute.

**Fix** Open: not reached.

**Test** The script, an expected failure. Its control has small buffers.
