# `recover` left a restored organization closed for ever

**Found by** an independent model-run test of the operator's tools.

**Symptom** The organization, the feed and exports answered `restoring`, no command changed that, and `backup create` hung.

**Cause** The configuration forgets an ended restore once every partition has it. The survivor had missed it. A backup started again after `restoring` without a limit.

**Fix** [The recovery gives such a scope a new restore](recover_opens_canceled_restore.md). A backup fails after 100 restarts.

**Test** `restore.TestScopeThatARecoveryLeavesClosedGetsARestore`.

**Cost** A recovery inspects every partition once more.
