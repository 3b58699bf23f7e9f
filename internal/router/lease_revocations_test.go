package router

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
)

func TestLeaseNeedsNoNewMapIfPartitionListsRevocations(t *testing.T) {
	for revokedID, expectedStatus := range map[string]int{"t1": 401, "t2": 200} {
		f := startFixture(t, &fakeNode{onGetRevision: func(*pb.GetRevisionRequest) (*pb.GetRevisionResponse, error) {
			recent := &pb.RecentRevocations{Revocations: []*pb.Revocation{{TokenId: revokedID, Revision: 1}}}
			return &pb.GetRevisionResponse{ConfigurationRevision: 2, RecentRevocations: recent}, nil
		}})
		f.useClaims(claimsByCaller["search"])
		require.True(t, f.server.authorizer.Lease.WaitUntilValid(t.Context(), 30*time.Second))
		reply, text := f.sendRequest("GET /v1/openapi.json", nil)
		require.Equal(t, expectedStatus, reply.StatusCode, "%.200s", text)
	}
}
