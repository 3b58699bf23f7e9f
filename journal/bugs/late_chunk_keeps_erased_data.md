# A late write brought an erased organization's chunk back

**Found by** the model that wrote [an earlier fix](paused_node_stores_erased_data_again.md), and then reproduced on processes.

**Symptom** The storage carried out a write after its node had died and the erasure had ended. The chunk kept the text until `backup erase`.

**Cause** Only the writing node checked a chunk against the erasures, after its write.

**Fix** A node first reserves the chunk's name, by a placeholder in S3 and by its temporary file in a directory. It then reads the erasure records, and writes on the condition that the reservation is unchanged. An erasure revokes every reservation.
[The earlier claim](verify_misses_late_chunk_of_erased_org.md) that nothing can invalidate a request was wrong: a condition on the object itself does. The check after the write was deleted, and [has returned](earlier_erase_misses_reserved_chunk.md).
An erasure overwrites a placeholder, since a deletion would rely on `If-Match` failing for an absent object. Listing every old backup's chunks in each backup was rejected for its cost.

**Test** `repository.TestErasureRevokesTheReservationOfAChunk`, and the case of this name. The cases of `verify` now drop the late write's condition, as an earlier release does.

**Cost** One more small write for each chunk in S3, and one more listing for each backup in an erasure. An unlisted chunk stays as an empty object until its backup is pruned.
