package router

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/pb"
)

func TestMapOfAnotherRecoveryConfirmsNothing(t *testing.T) {
	f := startFixture(t, &fakeNode{onGetRevision: func(*pb.GetRevisionRequest) (*pb.GetRevisionResponse, error) {
		return &pb.GetRevisionResponse{RecoveryNumber: 1}, nil
	}})
	f.useClaims(claimsByCaller["search"])
	f.expectProblem("GET /v1/openapi.json", nil, 503, "cannot confirm")
	next := f.server.watcher.GetMap().Encoded.CloneVT()
	next.Version, next.Configuration.RecoveryNumber = 3, 1
	require.NoError(t, f.server.watcher.OfferMap(next))
	require.True(t, f.server.authorizer.Lease.WaitUntilValid(t.Context(), time.Minute))
}

func TestFeedRefusesPositionFromBeforeRecovery(t *testing.T) {
	f := startFixture(t, &newFeedModel(1).fakeNode)
	page, err := f.client.ReadChanges(t.Context(), client.ChangesRequest{})
	require.NoError(t, err)
	after := page.Next + "." + page.HistoryID
	_, err = f.client.ReadChanges(t.Context(), client.ChangesRequest{After: after})
	require.NoError(t, err)
	recovered := f.server.watcher.GetMap().Encoded.CloneVT()
	recovered.Version, recovered.Configuration.RecoveryNumber = 3, 1
	require.NoError(t, f.server.watcher.OfferMap(recovered))
	f.expectProblem("GET /v1/changes?after="+after, nil, 400, "another cluster")
}
