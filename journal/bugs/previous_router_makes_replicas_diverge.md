# Replicas that differed after the upgrade went undetected

**Found by** a review of [the fix for new routers](new_router_makes_replicas_diverge.md).

**Symptom** A router of 6ac343d imported into nodes of 0.1.0. After the upgrade a document was live on one replica and deleted on two, and `cluster --check` passed.

**Cause** 0.1.0 ignored fields that later releases obey at replay, and its records are outside the digest.

**Fix** At a partition's first record of format version 2, each replica adds its live documents, their ACLs and its memberships to the digest. A leader appends an empty record within a second if none arrives.
Any such difference from before the upgrade is then handled [as every other](k3_diverged_replica.md): the minority stops answering, and is listed as `diverged`.

**Test** `TestDigestCoversRegistersFromBeforeTheUpgrade`.

**Cost** One scan of each partition's registers, during which it applies nothing. Reads before that record are not protected. The operator has to rebuild the listed replica.

**Failed attempts** Ignoring those fields at replay was not built. Replicas that have obeyed them under 6ac343d would then differ from those that replay them now.
