package workload

import (
	"context"
	"math/rand/v2"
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

func TestShardsTogetherKeepTheRatesOfEveryOrganization(t *testing.T) {
	source := corpus.NewSynthetic(corpus.Config{DocumentCount: 100_003, OrgCount: 300})
	for _, count := range []int{1, 2, 11} {
		queryWeights, ownerCounts := map[*orgLayout]int{}, map[*orgLayout]int{}
		orgs := newEventSource(1, source, Shard{Count: 1}).orgs
		var queryShare, writeShare float64
		for index := range count {
			shard, previousEnd := selectOrgs(orgs, Shard{index, count}), 0
			for i, org := range shard.queryTargets.orgs {
				queryWeights[org] += shard.queryTargets.weightEnds[i] - previousEnd
				previousEnd = shard.queryTargets.weightEnds[i]
			}
			for _, org := range shard.ownOrgs {
				ownerCounts[org]++
			}
			require.InDelta(t, orgs[sharedOrg].DocumentCount/count, shard.queryTargets.weightEnds[0], 1)
			require.Equal(t, index == 0, shard.ownOrgs[0].Index == sharedOrg)
			queryShare, writeShare = queryShare+shard.queryShare, writeShare+shard.writeShare
		}
		for i := range orgs {
			require.Equal(t, orgs[i].DocumentCount, queryWeights[&orgs[i]])
			require.Equal(t, 1, ownerCounts[&orgs[i]])
		}
		require.InDelta(t, 1, queryShare, 1e-9)
		require.InDelta(t, 1, writeShare, 1e-9)
	}
}

func TestConvertedSearchContainsItsRealIntervalAndLittleMore(t *testing.T) {
	const minDelay, meanExtraDelay, searchDuration, stepTime = 200 * time.Microsecond, 3 * time.Millisecond, 50 * time.Millisecond, 30 * time.Second
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		origin, rate := time.Duration(random.Int64N(int64(time.Hour))), 1+(2*random.Float64()-1)*0.99*maxClockDrift
		// In every second run, the follower's clock loses 5 s while the follower cannot reply.
		step := time.Duration(seed%2) * 5 * time.Second
		readFollowerClock := func(now time.Duration) history.Time {
			return origin + time.Duration(rate*float64(now-min(max(now-stepTime, 0), step)))
		}
		drawDelay := func() time.Duration { return minDelay + time.Duration(random.ExpFloat64()*float64(meanExtraDelay)) }
		var offset clockOffset
		var growths []time.Duration
		stepCount, previousEnd := 0, time.Second
		for now := time.Second; now < time.Minute; now += sharedSearchInterval {
			readingTime := now + drawDelay()
			if readingTime > stepTime {
				readingTime = max(readingTime, stepTime+step)
			}
			replyTime := readingTime + drawDelay()
			if !offset.addReading(now, readFollowerClock(readingTime), replyTime) {
				stepCount++
			}
			start, end := previousEnd-searchDuration, previousEnd
			now, previousEnd = replyTime, readingTime

			search := history.Search{Call: history.Call{Scheduled: readFollowerClock(start), Start: readFollowerClock(start), End: readFollowerClock(end)}}
			latency := search.End - search.Scheduled
			growths = append(growths, offset.convertSearch(&search))
			require.LessOrEqual(t, search.Start, start, "seed %d", seed)
			require.GreaterOrEqual(t, search.End, end, "seed %d", seed)
			require.Equal(t, latency, search.End-search.Scheduled)

			search = history.Search{Call: history.Call{Scheduled: start, Start: start, End: end}}
			offset.revertSearch(&search)
			require.LessOrEqual(t, search.Start, readFollowerClock(start), "seed %d", seed)
			require.GreaterOrEqual(t, search.End, readFollowerClock(end), "seed %d", seed)
			require.Equal(t, searchDuration, search.End-search.Scheduled)
		}
		require.EqualValues(t, seed%2, stepCount)
		require.Less(t, history.SummarizeDurations(growths).P50, 2*time.Millisecond, "the mean round trip is over 6 ms")
	}
}

// The leader sends only writes here, without probes, so that only the followers' queries can show a defect.
func TestQueriesOfFollowersShowDefectsInTheLargestOrganization(t *testing.T) {
	testcluster.MarkLongTest(t)
	for bug, rules := range map[fault.Bug][]history.Rule{
		"":                         nil,
		fault.IgnoreMemberRemovals: {history.RuleNoLeak},
		fault.ApplyOlderVersions:   {history.RuleNoOlderVersion},
		fault.ForgetTombstones:     {history.RuleNoDeletedDocument},
		fault.IgnoreFilters:        {history.RuleHitMatchesVersion},
	} {
		t.Run(string(bug), func(t *testing.T) {
			testcluster.RunInParallel(t)
			report := runFollowerQueries(t, bug)
			require.Equal(t, bug == "", report.GetViolationCount() == 0, "%+v", report.Rules)
			for _, rule := range rules {
				require.Positive(t, report.GetRule(rule).ViolationCount, "%+v", report.Rules)
			}
		})
	}
}

// runFollowerQueries returns the verdict on the leader's history.
func runFollowerQueries(t *testing.T, bug fault.Bug) *history.Report {
	const documentCount, eventCount, queryCount = 40, 400, 600
	path := filepath.Join(t.TempDir(), "history")
	cluster := testcluster.Start(t, localcluster.Config{NodeCount: 3, RouterCount: 2, PartitionCount: 1})
	for _, node := range cluster.Nodes {
		require.NoError(t, node.SetFaults(fault.Plan{Bugs: []fault.Bug{bug}}))
	}
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	address, _ := startGenerator(t, cluster.Token)
	w, err := New(ctx, Config{RouterURLs: cluster.GetRouterURLs(), Token: cluster.Token, Seed: 1, HistoryPath: path, GeneratorAddresses: []string{address},
		Corpus: history.Corpus{Synthetic: &corpus.Config{Seed: 1, OrgDocumentCounts: []int{documentCount, 1}, MeanBytes: 500}}})
	require.NoError(t, err)
	_, err = w.Load(ctx, LoadOptions{})
	require.NoError(t, err)
	org := &w.events.orgs[sharedOrg]
	notifyFollowers[Empty](&w.followers, "StartTraffic", Traffic{QueryClientCount: 1, SuspensionPeriod: time.Hour})
	for i := range eventCount {
		next, _ := []func(*orgLayout) (event, *event){w.events.drawEdit, w.events.drawPermissionChange}[i%2](org)
		w.sendEvent(ctx, &next, 0, anyRouter)
	}
	for offset := range documentCount {
		document := w.SelectDocument(sharedOrg, offset)
		late := document.NewPut()
		require.NoError(t, []func() ScriptedWrite{document.NewPut, document.NewDelete}[offset%2]().SendUntilAcknowledged(ctx))
		require.NoError(t, late.SendUntilAcknowledged(ctx))
	}
	require.NoError(t, w.SelectDocument(sharedOrg, 0).NewReaderRemoval().SendUntilAcknowledged(ctx))
	for finalCount := w.GetCounters().Queries + queryCount; w.GetCounters().Queries < finalCount; {
		require.NoError(t, ctxtime.Sleep(ctx, sharedSearchInterval))
	}
	notifyFollowers[Empty](&w.followers, "StopTraffic", Empty{})
	_, err = w.CloseAndCheck(ctx)
	require.NoError(t, err)
	report, err := history.CheckFile(path)
	require.NoError(t, err)
	require.Greater(t, report.Figures.LargestOrgQueries.Count, queryCount/2)
	return report
}
