# `cluster --check` passed before a replica had caught up

**Found by** an independent model-run test of replication, and one of storage (`check_passes_for_stuck_replica`).

**Symptom** The documented rolling restart stopped a partition until a snapshot had been transferred.

**Cause** Any voter that knew a leader counted as healthy.

**Fix** A leader reports the voters that need a snapshot, get no entries, or are over 2.4 s or 16 MiB behind. A replica reports its own restore,
stalled disk or overdue apply. Their state is `lagging`.

**Test** `TestVoterThatIsBehindIsListedAsLagging` and `TestGroupIsHealthyOnlyWithAllVotersCaughtUp`.

**Cost** A saturated cluster can fail the check. An idle replica's stalled disk shows only at its next write.
