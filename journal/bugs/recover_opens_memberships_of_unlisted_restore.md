# `recover` opened a split organization's memberships that had missed an unlisted restore

**Found by** a model-run reading of [the previous fix](recover_opens_memberships_that_missed_restore.md), and then reproduced on processes.

**Symptom** The restore had ended before `upgrade finalize`, or 64 restores ago. After `recover`, the survivor's partition was open and empty, and a member of a denied group read 18 of 40 documents.

**Cause** A partition closed only for a restore whose end the configuration lists.

**Fix** A rule on the data, without a list or a revision. If a recovered partition is the home of a split organization, and has neither a register nor an erasure of it, while another partition has its documents,
the recovery's own configuration has a new restore of that organization. Both releases close an empty scope for that, so it works at cluster version 1. The partition takes no write before that configuration, so the finding
cannot change, and a repeated command makes it again. The rule also covers a survivor that has missed a whole import.

The command inspects leaders, since a survivor can have entries that it has not applied. After 15 s it takes any voter: moved voters may need the recovery's map to elect one.
An inspection by the controller was rejected, because it can route only with that map. The listed ends stay, since they also close partitions without memberships.

**Test** `restore.TestEmptyHomePartitionOfOpenDocumentsStaysClosed`, and the case of this name, also with `--displaced` and `--cancel`.

**Cost** A split organization whose home partition was always empty also needs `restore activate --org ORG --accept-data-loss` after the recovery of that partition.
From reading: if the survivor stopped during a restore of the cluster, and has also missed a later, unlisted restore of the organization, its partition is closed for the first one only, whose `restore activate` may need no flag.
