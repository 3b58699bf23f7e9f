# Six puts of 2 MB got a node killed for memory, again after each restart

**Found by** an independent model-run test of storage.

**Symptom** Under `technical`, six tickets with 1.5 MB of Base64 took a node of 1 GiB past its limit within 2 s. Each restart indexed them again.

**Cause** A round of up to 2 MiB of text ran in the node's process, whatever its terms. `identifier_parts` makes 140 bytes of memory from each byte of Base64. Nothing bounded the number of such builders, or what idle ones kept.

**Fix** A builder in the node takes a text only if that is [one section](../analysis-sections.md), and stops after growing by 24 MiB. The remaining texts go to a worker. A node runs at most two builders a core, and idle ones keep a sixteenth of the memory.

**Test** `generation.TestSmallTaskWithManyTermsLeavesItsTextsToAWorker`. The case's peak, workers included, is now 678 MiB.

**Cost** The first section of such a text is analyzed twice. With 256 MiB a core, a builder's cache keeps about 100,000 terms instead of 750,000.
