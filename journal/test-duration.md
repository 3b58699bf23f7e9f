# The duration of the tests

`go test ./...` took about 30 minutes on two cores, and the goal is 10, which is 1,200 CPU-seconds with the compiler.
These figures are from one run of d84ecc23 on 12 shared cores, with child processes and Chromium. All packages took about 2,600 CPU-seconds.

| Package | CPU-seconds | Seconds |
| --- | --- | --- |
| `e2e` | 826 | 174 |
| `chaos` | 599 | 93 |
| `bench` | 417 | 112 |
| `console` | 157 | 175 |
| `node` | 97 | 71 |
| `search` | 91 | 29 |
| `workload` | 82 | 36 |
| `changelog` | 73 | 45 |

So no removal of waits could be enough. Three changes were made together, and none was measured alone. No test's limit, timing, workload or seed changed.

| Change | Reason |
| --- | --- |
| Long tests run only with `GENSWITCH_TEST_LONG=1`, which `.ci/run` sets. | See above. In `e2e`, a test is long if it took 11 s or 8 CPU-seconds in a process of its own. `TestOperatorCommands` stayed. |
| On two or three cores, a package runs two clusters at a time. All packages together still run one for each core. | An `e2e` test uses about half a core. |
| `node`, `router` and `generation` run at least 6 parallel tests, and `changelog` 4. | Their tests mostly wait for the product's timeouts. |

Sharing clusters, injecting clocks and linking fewer programs were not tried.

## The long tests

The default run keeps the other tests of `e2e`, chaos seed 1, two injected defects, the simulation, the demo (which runs the workload and its checker) and a rollout in the browser.

| Package | Tests |
| --- | --- |
| `testing/e2e` | `TestBackupIsPrefixOfEachClientsWritesUnderLeaderChangesAndSplits`, `TestBackupUnderWritesGrantsOnlyAccessThatExisted`, `TestCorruptionIsRepairedWithoutAWrongAnswer`, `TestCutOffRouterIsUnreadyAndRefusesWithoutCallingNodes`, `TestDeadNodeIsReplacedAndRejoinsUnderNewIdentity`, `TestEarlierCopyOfNodeNeverHidesRevocation`, `TestEmptyDiskRejoinsWithBothGenerations`, `TestErasedDataLeavesEveryFile`, `TestErasedOrgLeavesDiscardedDataWhileAMajorityIsLost`, `TestErasureHasSpaceAfterPermissionChangesHaveFilledRestartedDisks`, `TestErasureReachesSharedIndexes`, `TestExportUnderLoadRestoresStateAtItsEnd`, `TestFullDiskRefusesBuildsThenBulkThenEditsAndLosesNothing`, `TestFullNodeFreesDroppedGenerationAndErasedOrg`, `TestGenerationsShareIndexesThroughDropsSplitsAndCrashes`, `TestHotPartitionGetsReaderThatAnswersAndIsReturned`, `TestKillDuringBuildLosesNothing`, `TestLargePageHasTheAttributesOfEveryHit`, `TestLargestDocumentIsRestored`, `TestOneOrganizationIsRestoredBesideLiveOnes`, `TestReleasesOpenAndRestore`, `TestRepeatedInvalidLineDoesNotUndoItsCorrection`, `TestReplacedDiskNeverHidesRevocation`, `TestReplicaThatMissesSplitsCatchesUp`, `TestRevocationHoldsOnNextQueryBehindBacklog`, `TestRouterThatMissedRestoreAdoptsRestoredHistory`, `TestSplitNeedsNoControlGroupOnceCommitted`, `TestStandbyFollowsRandomRepairsErasuresAndSplits`, `TestSuspendedReplicaErasesBesideDisksUnderTheirReserveAndKeepsItsVote` |
| `testing/bench` | `TestBacklogCatchesUpAndCutsOver`, `TestBenchmarkMeasuresEveryGuardAndResource`, `TestBenchmarkUsesAnExistingClusterOnlyOnce`, `TestCoordinationBenchmarkSurvivesEverySignal`, `TestCostBenchmarkMeasuresEachResource`, `TestDemoFailsOnAViolation`, `TestFaultRunFollowsItsSchedule`, `TestInterruptPrintsTheResultAndDeletesTheDataAndStopsTheProcesses`, `TestLatencyBenchmarkFillsEveryCell`, `TestOverloadOffersAMultipleOfTheCapacity`, `TestQueryBenchmarkChecksAnswersWithoutResultCache`, `TestResizeEndsEvenWithoutViolation`, `TestSchemeChangesIndexOnlyTheirText`, `TestScriptContinuesAfterInvalidAndCanceledSteps`, `TestUnevenProfileDelaysConnectionsAndStallsMachines`, `TestWriteBenchmarkReadsItsWritesBack` |
| `testing/chaos` | `TestEachLaterKindOfFaultBreaksNoPromise`, `TestSharedIndexesSurviveASplitACrashAndAnErasure`, seeds 2 and 4 of `TestSeededFaultsBreakNoPromise`, and 15 of the 17 cases of `TestCheckerDetectsInjectedDefect` |
| `testing/workload` | `TestMainJobUnderTrafficKeepsAndExercisesEveryPromise` |
| `router/console` | `TestConsoleDetectsChangesWithinAnEpoch`, `TestConsoleNeverActsOnAnOutdatedView`, `TestConsoleNeverMisleads`, `TestConsoleShowsTrueState`, `TestInvalidInputIsExplainedBesideItsField`, `TestLongBuildShowsProgressRateAndRemainingTime`, `TestNoColumnOverflows`, `TestReloadCancelsALongGate` |
