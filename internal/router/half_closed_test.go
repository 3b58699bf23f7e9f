package router

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
)

// net/http cancels the context of a request whose client has closed its sending side.
func TestHealthReportsIgnoreCanceledRequestContext(t *testing.T) {
	f := startFixture(t, &fakeNode{})
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	httpServer := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		f.server.ServeHTTP(writer, request.WithContext(ctx))
	}))
	defer httpServer.Close()
	f.url = httpServer.URL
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
