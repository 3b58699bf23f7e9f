# Further attachments kept a long text from overtaking

**Found by** the model-run test of [the overtaking tasks](attachment_delays_large_ticket.md).

**Symptom** Behind five attachments of 8 MB, a log of 200 KB appeared over 6 s after its acknowledgment.

**Cause** The pending attachments overtook too. They took all four tasks, and the head of their organization's queue.

**Fix** Only texts of up to 2 MiB overtake, in a flow of their own.

**Test** The script, and `generation.TestWorkerIndexesLongTextsWhileTheRoundWaitsForALargeOne`.

**Cost** A text of over 2 MiB waits for the running round, as in 5489277e.
