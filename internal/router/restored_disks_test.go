package router

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/router/cursor"
	"github.com/genswitch/genswitch/internal/router/routing"
)

func TestTokenFromLostMapIsRefused(t *testing.T) {
	f := startAccessFixture(t)
	var err error
	f.token, err = f.server.authorizer.Signer.SignClaims(&pb.TokenClaims{Id: "lost", Role: pb.Role_ROLE_ADMIN, MapVersion: 2})
	require.NoError(t, err)
	// A loaded machine can make the control group answer too late.
	status := http.StatusServiceUnavailable
	for deadline := time.Now().Add(time.Minute); status == http.StatusServiceUnavailable && time.Now().Before(deadline); {
		reply, _ := f.sendRequest("GET /v1/openapi.json", nil)
		status = reply.StatusCode
	}
	require.Equal(t, http.StatusUnauthorized, status)
}

func TestCursorDoesNotContinueInGenerationWithReusedID(t *testing.T) {
	s := startFixture(t, &fakeNode{}, &pb.Generation{Id: 2, SnapshotTimestamp: 200}).server
	for timestamp, isGone := range map[uint64]bool{100: true, 200: false, 0: false} {
		query := &pb.SearchRequest{Org: "o", Query: "q"}
		text, err := s.pager.Codec.EncodeCursor("o", query.Query, cursor.Position{Origin: cursor.Origin{SnapshotTimestamp: timestamp}, GenerationID: 2, QueryVersion: 2})
		require.NoError(t, err)
		_, err = s.pager.ApplyCursor(t.Context(), query, text)
		require.Equal(t, isGone, apierror.HasCode(err, apierror.GenerationGone), "timestamp %d: %v", timestamp, err)
	}
}

func TestLeaseRequiresMapFromHistoryOfPartition(t *testing.T) {
	var origin *pb.MapOrigin
	node := &fakeNode{onGetRevision: func(*pb.GetRevisionRequest) (*pb.GetRevisionResponse, error) {
		return &pb.GetRevisionResponse{Origin: origin}, nil
	}}
	s := startFixture(t, node).server
	current := s.watcher.GetMap().Encoded.CloneVT()
	current.Version, current.Branches = 10, []*pb.MapBranch{{Id: 1}}
	require.NoError(t, s.watcher.OfferMap(current))
	node.runLocked(func() {
		origin = &pb.MapOrigin{Version: 10, Branches: []*pb.MapBranch{{Id: 1}, {Id: 2, FirstVersion: 10}}}
	})
	require.Eventually(t, func() bool {
		return s.authorizer.Lease.IsLost() && strings.Contains(s.authorizer.AddRefusalCause(routing.ErrNoClusterMap).Error(), "before a restore")
	}, time.Minute, 10*time.Millisecond)
}

func (f *fixture) offerRouteEpoch(epoch uint64) {
	switched := f.server.watcher.GetMap().Encoded.CloneVT()
	switched.Version, switched.Configuration.Route.Epoch = switched.Version+1, epoch
	require.NoError(f.t, f.server.watcher.OfferMap(switched))
}

func TestSwitchIsAcknowledgedOnlyWithItsMap(t *testing.T) {
	f := startFixture(t, &fakeNode{})
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := f.server.confirmSwitch(ctx, &pb.RouteInfo{Epoch: 1})
	require.True(t, apierror.HasCode(err, apierror.Unavailable), "%v", err)
	f.offerRouteEpoch(1)
	_, err = f.server.confirmSwitch(ctx, &pb.RouteInfo{Epoch: 1})
	require.NoError(t, err)
}
