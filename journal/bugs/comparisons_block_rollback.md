# Large comparisons made a router refuse a rollback

**Found by** an independent model-run test of open leads.

**Symptom.** Three comparisons of 12 MiB got a rollback refused for 39 s.

**Cause.** Both were in one admission class, whose bytes the comparisons held until they ended.

**Fix.** Rollbacks, reads of the route and token revocations have their own class.

**Test.** `router.TestOtherAdminRequestsCannotRefuseRollback`.

**Cost.** Their failures have the label `class="rollback"` instead of `admin`.
