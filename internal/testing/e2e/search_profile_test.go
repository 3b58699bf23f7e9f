package e2e

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
)

func TestSearchProfileAccountsForEachRoundAndPartition(t *testing.T) {
	const roundTripMS = 4.0
	f := startParallelFixture(t, localcluster.Config{RouterCount: 1, PartitionCount: 2, SplitOrgs: map[string]int{"split": 2}, RoundTripTime: roundTripMS * time.Millisecond})
	for org, expectedRounds := range map[string][]string{"whole": {api.RoundSearch}, "split": {api.RoundStatistics, api.RoundScore}} {
		_, err := f.api.PutDocument(f.ctx, org, "d", client.Document{Version: 1, Body: "printer", ACL: &client.ACL{Version: 1, Allow: []string{"everyone"}}})
		require.NoError(t, err)
		page, err := f.api.Search(client.WithRequestID(f.ctx, org), org, client.SearchRequest{Query: "printer", User: "u", Profile: true})
		require.NoError(t, err)
		require.Equal(t, org, page.Profile.RequestID)
		var names []string
		for _, round := range page.Profile.Rounds {
			names = append(names, round.Name)
			require.LessOrEqual(t, round.DurationMS, page.Profile.TotalMS)
			require.GreaterOrEqual(t, round.DurationMS, roundTripMS)
		}
		if page.Stale {
			expectedRounds = expectedRounds[:1]
		}
		require.Subset(t, names, expectedRounds)
		partitionIDs := map[uint32]bool{}
		for _, call := range page.Profile.Rounds[0].Calls {
			for i := 0; i < len(call.Partitions) && call.Outcome == api.CallAnswered; i++ {
				partition := call.Partitions[i]
				partitionIDs[partition.ID] = true
				if require.Contains(t, f.GetNodeAddresses(), call.Node); partition.BarrierMS == 0 {
					require.Positive(t, call.WitnessCallCount)
				} else {
					require.Contains(t, f.GetNodeAddresses(), partition.Voter)
					require.GreaterOrEqual(t, partition.BarrierMS, roundTripMS)
				}
				require.Positive(t, partition.IndexMS+partition.RunMS)
				require.Greater(t, call.NodeMS, partition.BarrierMS)
			}
		}
		require.Len(t, partitionIDs, max(1, f.Layout.SplitOrgs[org]))
	}
}

func TestRetryWithAnAssignedRequestIDTakesEffectOnce(t *testing.T) {
	f := startParallelFixture(t, localcluster.Config{RouterCount: 1, PartitionCount: 1})
	url := f.GetRouterURLs()[0]
	f.createNewGeneration(true)
	drop := rawCommand{method: http.MethodDelete, url: url + "/v1/generations/" + newGeneration}
	drop.sequence = f.requireStatus(http.StatusPreconditionRequired, drop)
	status, header := f.queueRequest(drop)()
	require.Equal(t, http.StatusNoContent, status)
	f.createNewGeneration(true)
	f.requireStatus(http.StatusConflict, drop)
	drop.requestID = header.Get(api.RequestIDHeader)
	f.requireStatus(http.StatusNoContent, drop)
	require.Equal(t, newGeneration, f.getNewGeneration().Name)
}
