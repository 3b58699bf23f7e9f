# The feeder applied a later grant before an earlier revocation

**Found by** an independent model-run test of the clients.

**Symptom.** Tickets left a team, and then an agent joined it. The agent found them, although no committed state allowed that. New text could likewise
reach a removed member.

**Cause.** The lines of a bulk request, the retries and the requests of several feeders apply in any order.

**Fix.** The statement that builds a line also looks for pending revocations of its team. A new member waits for those of the documents, and a put for
those of the members. A revocation is deleted only once acknowledged, so this holds for any number of feeders.

**Test.** `TestGrantWaitsForEarlierRevocation`.

**Cost.** A change that has to wait is tried again every 0.5 s, for as long as its team has a pending revocation.

**Failed attempts.** None was built. Sending the new ACL ahead of the put was rejected, since it would show the old text to a new reader.
