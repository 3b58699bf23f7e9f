# Searches without a valid token counted toward an organization's backlog

**Found by** an independent model-run reading of the router.

**Symptom.** During a flood, a few such requests got that organization's next valid search refused.

**Cause.** The poll of parked connections checked a token only before it refused a request, after it had counted it.

**Fix.** It checks the token and its scope first.

**Test.** `router.TestUnauthenticatedSearchesCauseNoBacklog`.

**Cost.** A parked search that is admitted has its signature checked twice.
