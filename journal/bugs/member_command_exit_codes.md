# `recover` and `init` exited with 1 for every failure

**Found by** an independent model-run test of the operator's commands.

**Symptom.** A script could not tell a refused recovery from a half-finished one. With `--json`, nothing was printed.

**Cause.** Their errors had no type, and only errors of the HTTP API were printed as JSON.

**Fix.** A `RefusalError` exits with 3. A timeout, an interruption or no answer exits with 4. `cli.Run` prints the error as JSON for every command that has `--json` and has printed nothing.

**Test.** `cli.TestMemberCommandsReportUnknownOutcomeAsJSON` and `TestRefusalByNodesExitsAsRefused`.

**Cost.** None.
