package workload

import (
	"context"
	"math"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
	"github.com/genswitch/genswitch/internal/testing/corpus"
	"github.com/genswitch/genswitch/internal/testing/history"
	"github.com/genswitch/genswitch/internal/testing/testcluster"
)

func TestOnlyTheLatestThirdOfTheGeneratorsIsRelieved(t *testing.T) {
	p := newPlanner(6)
	reportAll := func(now history.Time, milliseconds ...time.Duration) (plan QueryPlan) {
		for index, lateness := range milliseconds {
			plan = p.updatePlan(index, lateness*time.Millisecond, now)
		}
		return plan
	}
	none := make(QueryPlan, 6)
	require.Equal(t, none, reportAll(0, 1, 1, 1, 1, 2, 1))
	require.Equal(t, QueryPlan{false, true, false, false, false, true}, reportAll(time.Second, 1, 50, 1, 9, 1, 20))
	require.Equal(t, QueryPlan{false, true, false, true, false, false}, reportAll(2*time.Second, 1, 3, 1, 2, 1, 1), "a relief lasts")
	require.Equal(t, none, reportAll(time.Second+minReliefDuration, 1, 1, 1, 1, 1, 1))
	reportAll(time.Minute, 20, 20, 20, 20, 20, 20)
	require.Equal(t, none, reportAll(2*time.Minute, 20, 20, 20, 20, 20, 20), "all are equally late")
}

func TestLateGeneratorStillSendsWhatWasDueBeforeItsRelief(t *testing.T) {
	var log planLog
	log.addArrival(0, time.Millisecond)
	log.addArrival(2*time.Millisecond, time.Second)
	require.Greater(t, log.getLateness(time.Second), time.Second/2)
	log.setPlan(QueryPlan{true}, time.Second)
	log.setPlan(QueryPlan{false}, 3*time.Second)
	for scheduled, expected := range map[time.Duration]bool{time.Second / 2: false, 2 * time.Second: true, 4 * time.Second: false} {
		require.Equal(t, expected, log.findPlan(scheduled).isRelieved(0))
	}
}

// The owner is relieved and sends no probes, so it is the queries of the others that show a defect in its history.
func TestAdoptedQueriesAreCheckedAgainstTheWritesOfTheirOwner(t *testing.T) {
	testcluster.MarkLongTest(t)
	for _, bug := range []fault.Bug{"", fault.IgnoreMemberRemovals} {
		t.Run(string(bug), func(t *testing.T) {
			testcluster.RunInParallel(t)
			cluster := testcluster.Start(t, localcluster.Config{NodeCount: 3, RouterCount: 2, PartitionCount: 1})
			for _, node := range cluster.Nodes {
				require.NoError(t, node.SetFaults(fault.Plan{Bugs: []fault.Bug{bug}}))
			}
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
			defer cancel()
			ownerAddress, ownerPath := startGenerator(t, cluster.Token)
			otherAddress, _ := startGenerator(t, cluster.Token)
			w, err := New(ctx, Config{RouterURLs: cluster.GetRouterURLs(), Token: cluster.Token, Seed: 1, HistoryPath: filepath.Join(t.TempDir(), "history"),
				GeneratorAddresses: []string{ownerAddress, otherAddress},
				Corpus:             history.Corpus{Synthetic: &corpus.Config{Seed: 1, OrgDocumentCounts: []int{60, 60, 1}, MeanBytes: 500}}})
			require.NoError(t, err)
			w.followers.planner.mutex.Lock()
			w.followers.planner.reliefEnds[1] = math.MaxInt64
			w.followers.planner.mutex.Unlock()
			_, err = w.Load(ctx, LoadOptions{})
			require.NoError(t, err)
			stop := w.StartTraffic(Traffic{QueriesPerSecond: 100, PermissionChangesPerSecond: 50, SuspensionPeriod: time.Hour})
			for w.GetCounters().Queries < 800 {
				require.NoError(t, ctxtime.Sleep(ctx, sharedSearchInterval))
			}
			stop()
			counters, sentByOwner := w.GetCounters(), w.ListCounters()[1].Queries
			report, err := w.CloseAndCheck(ctx)
			require.NoError(t, err)
			require.Equal(t, counters.Queries+counters.PermissionChanges, report.Figures.RequestCount)
			own, err := history.CheckFile(ownerPath)
			require.NoError(t, err)
			require.InDelta(t, counters.Queries/2, own.Figures.Queries.Count, float64(counters.Queries)/8, "the owner has sent %d", sentByOwner)
			require.Equal(t, bug != "", own.GetRule(history.RuleNoLeak).ViolationCount > 0, "%+v", own.Rules)
			require.Equal(t, bug == "", report.GetViolationCount() == 0, "%+v", report.Rules)
		})
	}
}
