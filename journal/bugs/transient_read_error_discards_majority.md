# A transient read error made two nodes discard intact data

**Found by** an independent model-run test of storage.

**Symptom.** One GET while all nodes got EIO from a text file was retried on each replica. Two took new identities, and no group had a majority.

**Cause.** The first EIO was corruption, and corruption discarded the identity without a look at the other voters.

**Fix.** An unreadable text [fails only its read](latent_text_damage_loses_majority.md). After other corruption the member closes, and asks all nodes.
It discards its data only if each of its groups has a leader that a proven majority follows, and after EIO only if the error has recurred. Otherwise
it reopens. Closing first means that two nodes cannot count on each other. Wrong bytes that keep the member from opening, or end five runs within a
second each, are discarded regardless: that member can help no group, and only its successor can offer the salvaged log that rebooted voters wait for.

**Test.** `TestReadErrorsOfAMajorityDiscardNothing`, `TestNodeWithUnreadableFileRecovers` and `TestDamageIsUnusableOnlyIfTheMemberCannotRun`.

**Cost.** A node that a majority needs is closed for 4.5 s each time it reads a damaged table.
