package router

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
)

// net/http cancels the context of a request whose client has closed its sending side.
func startHalfClosedFixture(t *testing.T, node *fakeNode) *fixture {
	f := startFixture(t, node)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	httpServer := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		f.server.ServeHTTP(writer, request.WithContext(ctx))
	}))
	t.Cleanup(httpServer.Close)
	f.url = httpServer.URL
	return f
}

func TestHalfClosedClientCanWrite(t *testing.T) {
	f := startHalfClosedFixture(t, &fakeNode{onWrite: func(request *pb.WriteRequest) (*pb.WriteResponse, error) { return acknowledgeWrite(request), nil }})
	for _, path := range []string{"d", "d/acl"} {
		reply, text := f.sendRequest("PUT /v1/orgs/o/documents/"+path, strings.NewReader(`{"version":1}`))
		require.Equal(t, http.StatusOK, reply.StatusCode, text)
	}
	f.expectProblem("GET /v1/route", nil, http.StatusServiceUnavailable, "closed its side of the connection")
}

func TestHealthReportsIgnoreCanceledRequestContext(t *testing.T) {
	f := startHalfClosedFixture(t, &fakeNode{})
	// A loaded machine can make the node miss one survey.
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		_, text := f.sendRequest("GET /v1/cluster", nil)
		assert.Contains(t, text, `"healthy":true`)
	}, 30*time.Second, 10*time.Millisecond)
}

// identityServer answers for the node of a fixture.
type identityServer struct{ pb.UnimplementedNodeServer }

func (s identityServer) DescribeNode(ctx context.Context, request *pb.DescribeNodeRequest) (*pb.DescribeNodeResponse, error) {
	if !request.AllGroups {
		return s.UnimplementedNodeServer.DescribeNode(ctx, request)
	}
	return &pb.DescribeNodeResponse{Node: &pb.NodeInfo{Id: 1}}, nil
}
