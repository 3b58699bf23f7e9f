package router

import (
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
)

var errNoLeader = apierror.New(apierror.NotLeader, "election in progress")

func TestLeaderlessPartitionTakesAtMostHalfOfAClass(t *testing.T) {
	t.Parallel()
	f := startFixture(t, &fakeNode{onWrite: func(*pb.WriteRequest) (*pb.WriteResponse, error) { return nil, errNoLeader }})
	_, err := f.server.limiters[classPermission].Acquire(t.Context(), "other", 65<<20)
	require.NoError(t, err)
	f.expectProblem("DELETE /v1/orgs/o/documents/d?version=1", nil, http.StatusServiceUnavailable, "too many requests are waiting")
}

func TestErasureGetsNoSecondTimeout(t *testing.T) {
	t.Parallel()
	getElectionTime := sync.OnceValue(func() time.Time { return time.Now().Add(requestTimeout - time.Second) })
	f := startFixture(t, &fakeNode{onWrite: func(request *pb.WriteRequest) (*pb.WriteResponse, error) {
		if request.Operations[0].Kind != kindEraseOrg || time.Now().Before(getElectionTime()) {
			return nil, errNoLeader
		}
		return acknowledgeWrite(request), nil
	}})
	reply, err := f.client.WriteBulkLines(t.Context(), []byte(formatBulkLine("delete", 1)+`{"op":"erase_org","org":"o","version":1}`))
	require.NoError(t, err)
	require.Equal(t, "1:503 2:503", summarizeItems(reply.Items))
}
