package chaos

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/testing/history"
	"github.com/genswitch/genswitch/internal/testing/testcluster"
)

// injectedDefect is a defect, with a script in which it always breaks the expected rules, or lets an unsafe request succeed.
type injectedDefect struct {
	bugs          []fault.Bug
	script        func(*defectScript) error
	expectedRules []history.Rule
}

var injectedDefects = []injectedDefect{
	{[]fault.Bug{fault.DelayRollback}, runMainJob, []history.Rule{history.RuleRollbackTime}},
	{[]fault.Bug{fault.AcknowledgeBeforeSync}, cutPowerAfterWrite, []history.Rule{history.RuleNoLostWrite}},
	{[]fault.Bug{fault.VoteFromOldDisk}, func(s *defectScript) error { return s.commitWithCopy(s.copyDisk) }, []history.Rule{history.RuleNoLostWrite}},
	{[]fault.Bug{fault.SkipFencing}, func(s *defectScript) error { return s.commitWithCopy(s.migrateDisk) }, []history.Rule{history.RuleNoLostWrite}},
	{[]fault.Bug{fault.IgnoreAcknowledged}, searchTwoOldDisks, []history.Rule{history.RuleNoLeak}},
	{[]fault.Bug{fault.ScoreIndexedView}, revokeBetweenSearches, []history.Rule{history.RuleNoLeak}},
	{[]fault.Bug{fault.ApplyRefusedWrites}, writeUntilOutcomeIsKnown, []history.Rule{history.RuleNoRefusedWrite}},
	{[]fault.Bug{fault.SkipReadBarrier}, searchIsolatedReplica, []history.Rule{history.RuleNoOlderVersion}},
	{[]fault.Bug{fault.IgnoreBarrierBounds}, searchReplicaWithSlowDisk, []history.Rule{history.RuleNoOlderVersion}},
	{[]fault.Bug{fault.ApplyOlderVersions}, sendLatePutAfterPut, []history.Rule{history.RuleNoLostWrite, history.RuleNoOlderVersion}},
	{[]fault.Bug{fault.ForgetTombstones}, sendLatePutAfterDelete, []history.Rule{history.RuleNoDeletedDocument}},
	{[]fault.Bug{fault.IgnoreMemberRemovals}, searchAfterRemoval, []history.Rule{history.RuleNoLeak}},
	{[]fault.Bug{fault.IgnoreFilters}, searchWithUnsatisfiedFilter, []history.Rule{history.RuleHitMatchesVersion}},
	{[]fault.Bug{fault.MixGenerations}, compareWithReference, []history.Rule{history.RuleOneGeneration}},
	{[]fault.Bug{fault.StallReplay, fault.HideStaleness}, searchStandbyAfterPut, []history.Rule{history.RuleFreshComplete}},
	{[]fault.Bug{fault.StallReplay}, searchStandbyAfterPut, []history.Rule{history.RuleVisibility}},
	{[]fault.Bug{fault.SkipGate}, runMainJob, []history.Rule{history.RuleGate}},
	{[]fault.Bug{fault.AcknowledgeRouteEarly}, searchAfterCutover, []history.Rule{history.RuleNoEarlierRoute}},
	{[]fault.Bug{fault.IgnoreCatalogACLs}, searchAfterRevocation, []history.Rule{history.RuleNoLeak}},
	{[]fault.Bug{fault.SkipGate, fault.OmitDocuments}, searchAllAfterCutover, []history.Rule{history.RuleGate}},
	{[]fault.Bug{fault.DropSplitWrites}, revokeDuringSplit, []history.Rule{history.RuleNoLeak}},
	{[]fault.Bug{fault.SkipSelfAudit}, searchReplicaThatMissedTheGate, []history.Rule{history.RuleGate}},
	{[]fault.Bug{fault.IgnoreAwaitedMembers}, searchSkippedReplica, []history.Rule{history.RuleNoOlderVersion}},
	{[]fault.Bug{fault.IgnoreWitnessBounds}, searchSkippedReplica, []history.Rule{history.RuleNoOlderVersion}},
	{[]fault.Bug{fault.SkipConfirmation}, searchUnconfirmedPut, []history.Rule{history.RuleNoOlderVersion}},
	{[]fault.Bug{fault.IgnoreRemovedHits}, searchUnconfirmedDelete, nil},
	{[]fault.Bug{fault.AcceptMinority}, cutOverWithoutMajority, nil},
	{[]fault.Bug{fault.IgnoreTokens}, grantAfterRemovalDuringSearch, []history.Rule{history.RuleNoLeak}},
	{[]fault.Bug{fault.TrustGuessedGeneration}, searchWithOutdatedMap, []history.Rule{history.RuleNoEarlierRoute}},
	{[]fault.Bug{fault.TrustGuessedUser}, searchOtherPartitionAfterRemoval, []history.Rule{history.RuleNoLeak}},
}

// runScript fails the test unless script reaches its end, and no process fails.
func runScript(t *testing.T, config Config, script func(*defectScript) error, bugs []fault.Bug) *Result {
	// Starting a log file syncs the previous one, which would hide fault.AcknowledgeBeforeSync. An audit would repair a defect
	// before the checker sees it.
	config.logRetentionMiB, config.auditInterval = 512, 10_000*time.Hour
	schedule := Schedule{
		Seed: 1, NodeCount: 3, PartitionCount: 2, LargestOrgPartitionCount: 2, DocumentCount: 600,
		LosesUnsyncedWrites: true, DeadNodeTimeout: time.Hour, HotReadsPerSecond: 1000,
	}
	result := runOnNewCluster(t.Context(), config, schedule, func(r *run, ctx context.Context) error {
		j := &injection{run: r, ctx: ctx, random: rand.New(rand.NewPCG(0, 0)), logger: r.logger}
		return script(&defectScript{j, bugs, r.workload.SelectDocument(unsplitOrg, 0)})
	})
	if len(result.Failures) > 0 {
		t.Fatalf("with the defects %v: %s", bugs, result.FormatText())
	}
	return result
}

func (d injectedDefect) getName() string { return string(d.bugs[len(d.bugs)-1]) }

// adaptConfig gives tables of statistics to a defect of their read protocol.
func (d injectedDefect) adaptConfig(config Config) Config {
	if slices.Contains([]fault.Bug{fault.TrustGuessedUser, fault.TrustGuessedGeneration, fault.IgnoreTokens, fault.IgnoreRemovedHits}, d.bugs[0]) {
		config.TableDocumentCount = 20
	}
	return config
}

func (d injectedDefect) checkControl(t *testing.T, config Config) {
	if control := runScript(t, d.adaptConfig(config), d.script, nil); !control.IsPassed() {
		t.Errorf("without the defect: %s", control.FormatText())
	}
}

func (d injectedDefect) checkDetection(t *testing.T, config Config) *Result {
	result := runScript(t, d.adaptConfig(config), d.script, d.bugs)
	for _, rule := range d.expectedRules {
		if result.Report.GetRule(rule).ViolationCount == 0 {
			t.Errorf("expected a violation of %s:\n%s", rule, result.FormatText())
		}
	}
	return result
}

func TestCheckerDetectsInjectedDefect(t *testing.T) {
	t.Parallel()
	for _, defect := range injectedDefects {
		t.Run(defect.getName(), func(t *testing.T) {
			if defect.bugs[0] != fault.AcknowledgeBeforeSync && defect.bugs[0] != fault.IgnoreMemberRemovals {
				testcluster.MarkLongTest(t)
			}
			if defect.bugs[0] == fault.DelayRollback {
				t.Parallel() // It mostly waits, so it takes no slot.
			} else {
				testcluster.RunInParallel(t)
			}
			config := Config{Binary: testcluster.GetBinary(t), Directory: t.TempDir()}
			defect.checkControl(t, config)
			result := defect.checkDetection(t, config)
			// Every rule needs a defect, including one that is added to the checker later.
			for _, rule := range result.Report.Rules {
				if !slices.ContainsFunc(injectedDefects, func(other injectedDefect) bool { return slices.Contains(other.expectedRules, rule.Rule) }) {
					t.Errorf("no injected defect breaks %s", rule.Rule)
				}
			}
		})
	}
}
