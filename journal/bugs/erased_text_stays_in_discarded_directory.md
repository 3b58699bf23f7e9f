# Erased text stays in `discarded/` while a majority is lost

**Found by** a model's reading of the code. **Open.**

**Symptom.** A node that has rejoined after damage keeps its previous data, erased text included, until every group has a leader again.

**Cause.** That is deliberate. A write may have been acknowledged by this node and by one that is now lost, so `discarded/` can hold its last copy.

**Why it is open.** No fix covers every case. A text file is shared by all organizations, and its records have neither a length nor an organization: only
the store's tables say which bytes are whose. If those tables are the damaged part, the node can delete the file, with the last copy, or keep it, with the
erased text. Losing a write is worse and cannot be undone. Where the tables are intact, the node could scrub them, but it would also have to rewrite the entries of
a damaged log, which are the likeliest last copies. That was not attempted. The data goes once the majority returns, or after `recover`.

**Test.** `checks/known_bugs/cases/erased_text_stays_in_discarded_directory.py`, which is expected to fail.
