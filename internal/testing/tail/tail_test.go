package tail

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/api"
)

func TestReportFollowsTheCriticalPathOfTheSlowestQueries(t *testing.T) {
	fast, slow := NewCollector(nil), NewCollector(nil)
	require.Nil(t, BuildReport(fast.TakeTotals()))
	for range 99 {
		fast.AddQuery(Query{LatencyMS: 50, AttemptMS: 50, RouterAddress: "other:80", Profile: &api.SearchProfile{}})
	}
	slow.AddQuery(Query{LatencyMS: 140, AttemptMS: 139, RouterAddress: "router", Profile: &api.SearchProfile{TotalMS: 137, QueueMS: 3, Rounds: []api.RoundProfile{{
		StartMS: 4, DurationMS: 130, Calls: []api.CallProfile{
			{Node: "stalled:1", Outcome: api.CallCanceled, StartMS: 4, DurationMS: 130, Partitions: []api.PartitionProfile{{ID: 1}, {ID: 2}}},
			{Node: "uncritical:1", Outcome: api.CallAnswered, StartMS: 4, DurationMS: 100, NodeMS: 100, Partitions: []api.PartitionProfile{{ID: 3, RunMS: 100}}},
			{Node: "hedge:1", IsHedge: true, Outcome: api.CallAnswered, StartMS: 64, DurationMS: 70, RequestMS: 5, NodeMS: 59, ReplyMS: 6, Partitions: []api.PartitionProfile{
				{ID: 1, Voter: "hedge:1", BarrierMS: 2, IndexMS: 3, QueueMS: 8, RunMS: 4},
				{ID: 2, Voter: "voter:1", BarrierMS: 25, IndexMS: 4, RunMS: 5, ConfirmationMS: 10},
			}},
		}}}}})

	totals := []Totals{fast.TakeTotals(), slow.TakeTotals()}
	require.Nil(t, BuildReport(slow.TakeTotals()))
	report := BuildReport(totals...)
	require.Equal(t, []Wait{
		{StageEarlierCall, "stalled", 60}, {StageBarrier, "voter", 25}, {StageConfirmation, "hedge", 10}, {StageRun, "hedge", 9},
		{StageNodeQueue, "hedge", 8}, {StageIndex, "hedge", 7}, {StageReply, "router", 6}, {StageRequest, "hedge", 5},
		{StageRouter, "router", 4}, {StageRouterQueue, "router", 3}, {StageHTTP, "router", 2}, {StageGenerator, generatorName, 1},
	}, report.ByStageAndMachine)
	require.Equal(t, []Wait{{"", "stalled", 60}, {"", "hedge", 39}, {"", "voter", 25}, {"", "router", 15}, {"", generatorName, 1}}, report.ByMachine)
	require.Contains(t, report.FormatTables(), "1 answered queries of at least 138.1 ms, with a mean of 140.0 ms\nStage\tMachine\tMean wait\tShare\nearlier_call\tall\t60.0 ms\t43%\n")

	classes := BuildClassReports(totals...)
	require.Len(t, classes, 3)
	require.InEpsilon(t, 50, classes[0].MedianMS, 0.05)
	require.InEpsilon(t, 50.9, classes[0].All.MeanLatencyMS, 1e-9)
	require.Equal(t, 99, classes[1].All.QueryCount)
	require.Equal(t, ClassSplit, classes[2].Class)
	require.Equal(t, Work{Partitions: 3, Rounds: 1, Calls: 3, Hedges: 1, Barriers: 2, SearchMS: 109}, classes[2].MeanWork)
}
