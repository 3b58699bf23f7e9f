# The container file did not build

**Found by** an independent model-run test of operations.

**Symptom.** Its build stage could not find the package `api`.

**Cause.** The package was added after the file, and nothing ran the file.

**Fix.** The stage copies `api`.

**Test.** `deploy.TestContainerfileCopiesEveryPackage`. The stage's commands were also replayed on a host; no container engine has run them.

**Cost.** None.
