# A ticket that was edited often was missing during an import

**Found by** an independent model-run test of indexing.

**Symptom.** A ticket that was edited every 50 ms was no hit for 7 to 16 s, while an import loaded its organization.

**Cause.** An organization has one round at a time. Each published a text of the ticket that the catalog had already superseded.

**Fix.** The subscription records the documents that change again before they are indexed. Above 250 ms of lag, a query that is about to answer stale
indexes those itself, and no task replaces a current text by an older one.

**Test.** `generation.TestDocumentThatChangesDuringEveryRoundIsVisible`. In the reproduction, the longest gap was then 0.2 s.

**Cost.** Such a query also builds segments, [for a limited time](stale_queries_index_same_tickets.md).
