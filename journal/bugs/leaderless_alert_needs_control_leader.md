# `GenswitchPartitionLeaderless` was silent without a control majority

**Found by** an independent model-run test of alerts.

**Symptom** Partitions without a leader raised no such alert while the control group had none either.

**Cause** Only the control leader reported `cluster_partitions`.

**Fix** Control members that know no leader report it too.

**Test** `TestLeaderlessPartitionsAreReportedWithoutControlMajority`.

**Cost** Their scrapes survey the cluster meanwhile. If all control members are down, only the alerts for that fire.
