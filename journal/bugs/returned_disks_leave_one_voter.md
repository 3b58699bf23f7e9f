# Two disks that returned intact deleted their replicas

**Found by** an independent model-run test of [the fix for returned disks](returned_disks_discarded.md).

**Symptom.** Both followers of a partition started without their volumes, and later with them. The leader then became the only voter, and its disk held
the only copy.

**Cause.** The leader proposed to remove replaced voters if those that remained had a healthy majority, which it was by itself. The entry could not commit,
and stayed in its log until the returned disks committed it. The second follower could also still count as healthy just after it had stopped.

**Fix.** A removal needs a majority of the current voters that is healthy and not lost. A replaced identity is lost only after it has been silent for three
election timeouts under this leader and this placement. So the others have answered since, and disks that return together have time to register.

**Test.** `placement.TestPlanStep` and `changelog.TestReplacedVotersThatReturnKeepTheirReplicas`.

**Cost.** A replaced voter is removed 2.4 s later. If a second voter fails just as the removal is proposed, it still takes effect later, and leaves two voters
of three until the third is copied.

**Options not taken.** Leaving the joint membership backward comes too late: the returned disks commit it before they have registered.
