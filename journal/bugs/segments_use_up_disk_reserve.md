# Segments used up the disk reserve

**Found by** an independent model-run test of storage.

**Symptom.** After puts were refused at 250 MiB of free space, idle nodes went on to 0 to 10 MiB, and revocations got 503.

**Cause.** A node holds 256 to 512 MiB of segments in memory, and wrote them without a space check. So did merges, and the scan of a serving
generation.

**Fix.** These writes claim their size in a `diskspace.Ledger`, which refuses what would come out of the reserve. The segments stay in memory. A file
with a dead segment is still rewritten, one at a time and down to an eighth of the reserve, because an erasure depends on that. The same run now ends
with 228 MiB free after 300,000 revocations.

**Test.** `TestReserveTakesNoNewSegmentButAllowsAnErasure`.

**Cost.** Under the reserve there are no large merges, and a restart indexes the unwritten segments again. Its scan is not durable until there is
space, which a cutover requires.
