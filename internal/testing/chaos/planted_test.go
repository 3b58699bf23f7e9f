package chaos

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/testing/history"
	"github.com/genswitch/genswitch/internal/testing/testcluster"
	"github.com/genswitch/genswitch/internal/testing/workload"
)

// plantedDefect is a defect, with the conditions under which it breaks promises.
type plantedDefect struct {
	bugs []fault.Bug
	// The bugs are planted at offset from the start of phase, and stay until the run ends.
	phase  workload.Phase
	offset time.Duration
	// trigger, if set, runs once the bugs are planted. The next phase waits for it.
	trigger func(*injection) error
	// finishesJob lets the job go on after the trigger. Otherwise the run ends there.
	finishesJob   bool
	expectedRules []history.Rule
}

// waitForWrites returns a trigger that ends when the traffic has completed count more writes, so
// that a slow machine gives a defect as many occasions as a fast one.
func waitForWrites(count int64) func(*injection) error {
	return func(j *injection) error {
		countWrites := func() int64 { counters := j.workload.GetCounters(); return counters.Edits + counters.PermissionChanges }
		for target := countWrites() + count; countWrites() < target && ctxtime.TrySleep(j.ctx, pollInterval); {
		}
		return nil
	}
}

// readFromLaggingReplica delays replication to one node, which routers still reach.
func readFromLaggingReplica(j *injection) error {
	return j.runWithOverlay(func(plan clusterPlan) {
		plan.impairTraffic(j.cluster.Nodes, j.cluster.Nodes[:1], fault.Direction{Blocked: true})
	}, func() error { return waitForWrites(400)(j) })
}

// changeOnlyPermissions sends no edit, so that no indexing round picks up a revocation before its probe.
func changeOnlyPermissions(j *injection) error {
	j.stopTraffic()
	defer j.workload.StartTraffic(workload.Traffic{PermissionChangesPerSecond: 100, ProbeShare: 1})()
	return waitForWrites(600)(j)
}

// cutPower ends the traffic first, so that no later edit overwrites what the power loss discards.
func cutPower(j *injection) error {
	j.stopTraffic()
	return killAllNodes(j)
}

// auditAfter reads everything back after a fault, before later edits overwrite what it lost.
func auditAfter(inject func(*injection) error) func(*injection) error {
	return func(j *injection) error {
		return runInOrder(
			func() error { return waitForWrites(60)(j) },
			func() error { return inject(j) },
			func() error { j.stopTraffic(); return j.workload.Audit(j.ctx) })
	}
}

var plantedDefects = []plantedDefect{
	{
		bugs: []fault.Bug{fault.DelayRollback}, phase: workload.PhaseServe, finishesJob: true,
		expectedRules: []history.Rule{history.RuleRollbackTime},
	},
	{
		// The control group writes nothing in this phase. If it lost entries, the cluster would not recover for the audit.
		bugs: []fault.Bug{fault.AcknowledgeBeforeSync}, phase: workload.PhaseServe, trigger: auditAfter(cutPower),
		expectedRules: []history.Rule{history.RuleNoLostWrite},
	},
	{
		bugs: []fault.Bug{fault.VoteFromOldDisk}, phase: workload.PhaseBuild, trigger: auditAfter(formMajorityWithOldDisk),
		expectedRules: []history.Rule{history.RuleNoLostWrite},
	},
	{
		bugs: []fault.Bug{fault.SkipFencing}, phase: workload.PhaseServe, trigger: auditAfter(formMajorityWithFormerHost),
		expectedRules: []history.Rule{history.RuleNoLostWrite},
	},
	{
		bugs: []fault.Bug{fault.ScoreIndexedView}, phase: workload.PhaseServe, trigger: changeOnlyPermissions,
		expectedRules: []history.Rule{history.RuleNoLeak},
	},
	{
		bugs: []fault.Bug{fault.ApplyRefusedWrites}, phase: workload.PhaseBuild, trigger: waitForWrites(100),
		expectedRules: []history.Rule{history.RuleNoRefusedWrite},
	},
	{
		bugs: []fault.Bug{fault.SkipReadBarrier}, phase: workload.PhaseBuild, trigger: readFromLaggingReplica,
		expectedRules: []history.Rule{history.RuleNoOlderVersion},
	},
	{
		// About 1 write in 100 is a late put that follows a put.
		bugs: []fault.Bug{fault.ApplyOlderVersions}, phase: workload.PhaseBuild, trigger: waitForWrites(1200),
		expectedRules: []history.Rule{history.RuleNoLostWrite, history.RuleNoOlderVersion},
	},
	{
		bugs: []fault.Bug{fault.ForgetTombstones}, phase: workload.PhaseBuild, trigger: waitForWrites(500),
		expectedRules: []history.Rule{history.RuleNoDeletedDocument},
	},
	{
		bugs: []fault.Bug{fault.IgnoreMemberRemovals}, phase: workload.PhaseBuild, trigger: waitForWrites(300),
		expectedRules: []history.Rule{history.RuleNoLeak},
	},
	{
		bugs: []fault.Bug{fault.IgnoreFilters}, phase: workload.PhaseBuild, trigger: waitForWrites(200),
		expectedRules: []history.Rule{history.RuleHitMatchesVersion},
	},
	{
		// Only a query that overlaps no write of its organization is compared, so the traffic must outlast a stall.
		bugs: []fault.Bug{fault.MixGenerations}, phase: workload.PhaseServe, trigger: waitForWrites(1500),
		expectedRules: []history.Rule{history.RuleOneGeneration},
	},
	{
		bugs: []fault.Bug{fault.StallReplay, fault.HideStaleness}, phase: workload.PhaseServe, trigger: waitForWrites(200),
		expectedRules: []history.Rule{history.RuleFreshComplete},
	},
	{
		bugs: []fault.Bug{fault.StallReplay}, phase: workload.PhaseServe, trigger: waitForWrites(600),
		expectedRules: []history.Rule{history.RuleVisibility},
	},
	{
		bugs: []fault.Bug{fault.SkipGate}, phase: workload.PhaseBuild, offset: -2 * time.Second, finishesJob: true,
		expectedRules: []history.Rule{history.RuleGate},
	},
	{
		bugs: []fault.Bug{fault.AcknowledgeRouteEarly}, phase: workload.PhaseBuild, finishesJob: true,
		expectedRules: []history.Rule{history.RuleNoEarlierRoute},
	},
}

// runWithDefect returns the result of a run without any other fault.
func runWithDefect(t *testing.T, defect plantedDefect) *Result {
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	inject := func(j *injection) error {
		_, err := j.overlays.addOverlay(editPlans(j.cluster.GetProcesses(), func(plan *fault.Plan) { plan.Bugs = defect.bugs }))
		if err == nil && defect.trigger != nil {
			err = defect.trigger(j)
		}
		if err == nil && !defect.finishesJob {
			stop()
		}
		return err
	}
	return RunSchedule(ctx, Config{Binary: testcluster.GetBinary(t), Directory: t.TempDir()}, Schedule{
		Seed: 1, NodeCount: 3, PartitionCount: 2, LargestOrgPartitionCount: 2, DocumentCount: 600,
		LosesUnsyncedWrites: true, ServeDuration: time.Second, DeadNodeTimeout: time.Hour, HotReadsPerSecond: 1000,
		Phases: map[workload.Phase]PhaseSchedule{defect.phase: {
			Steps: []Step{{Kind: &Kind{Name: "planted_defect", Risk: RiskNone, Inject: inject}, Offset: defect.offset}},
		}},
	})
}

func TestCheckerDetectsPlantedDefect(t *testing.T) {
	t.Parallel()
	for _, defect := range plantedDefects {
		t.Run(string(defect.bugs[len(defect.bugs)-1]), func(t *testing.T) {
			if defect.bugs[0] == fault.DelayRollback {
				t.Parallel() // It mostly waits, so it takes no slot.
			} else {
				testcluster.RunInParallel(t)
			}
			result := runWithDefect(t, defect)
			if result.Report == nil {
				t.Fatal(result.FormatText())
			}
			for _, rule := range defect.expectedRules {
				report := result.Report.GetRule(rule)
				t.Logf("%s: %d violations in %d checks", rule, report.ViolationCount, report.CheckCount)
				if report.ViolationCount == 0 {
					t.Errorf("expected a violation of %s:\n%s", rule, result.FormatText())
				}
			}
			// Every rule needs a defect, including one that is added to the checker later.
			for _, rule := range result.Report.Rules {
				if !slices.ContainsFunc(plantedDefects, func(other plantedDefect) bool { return slices.Contains(other.expectedRules, rule.Rule) }) {
					t.Errorf("no planted defect breaks %s", rule.Rule)
				}
			}
		})
	}
}
