package transport

import (
	"context"
	"runtime/debug"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
)

func TestStartedCallEndsOnce(t *testing.T) {
	credentials := createTestCredentials(t)
	server, address, events := startBlockingServer(t, credentials, ":0")
	pool := NewPool(credentials)
	defer pool.Close()
	connection, err := pool.DialMultiplexed(Target{Address: address}, InteractiveTraffic)
	require.NoError(t, err)
	results := make(chan error, 8)
	startCall := func(method string, request, response Message) PendingCall {
		return StartCall(t.Context(), connection, method, request, response, func(err error) { results <- err })
	}

	// The second request is too large for the link.
	for _, query := range []string{"small", strings.Repeat("x", maxMultiplexedRequestBytes)} {
		response := &pb.SearchResponse{}
		pending := startCall(pb.Query_Search_FullMethodName, &pb.SearchRequest{Query: query}, response)
		require.NoError(t, <-results)
		require.Equal(t, query, response.GenerationName)
		require.False(t, pending.Abandon())
	}
	startCall(pb.Query_Search_FullMethodName, &pb.SearchRequest{Query: "refuse"}, &pb.SearchResponse{})
	require.True(t, apierror.HasCode(<-results, apierror.NotLeader))

	pending := startCall(pb.Query_Score_FullMethodName, &pb.ScoreRequest{}, &pb.ScoreResponse{})
	require.NoError(t, <-events)
	require.True(t, pending.Abandon())

	startCall(pb.Query_Score_FullMethodName, &pb.ScoreRequest{}, &pb.ScoreResponse{})
	require.NoError(t, <-events)
	server.Stop()
	require.True(t, apierror.HasCode(<-results, apierror.Unavailable))
	require.Empty(t, results, "the abandoned call has ended too")
}

// stackServer returns the stack of its handler as a generation name.
type stackServer struct{ pb.UnimplementedQueryServer }

func (stackServer) Search(ctx context.Context, _ *pb.SearchRequest) (*pb.SearchResponse, error) {
	return &pb.SearchResponse{GenerationName: string(debug.Stack()), GenerationId: GetTokenCheck(ctx).GetRevision()}, ctx.Err()
}

func TestInlineMethodRunsOnTheReadingGoroutine(t *testing.T) {
	credentials := createTestCredentials(t)
	for _, isInline := range []bool{false, true} {
		listener, err := Listen(":0")
		require.NoError(t, err)
		server := NewServer(credentials)
		if pb.RegisterQueryServer(server, stackServer{}); isInline {
			server.AnswerInline(pb.Query_Search_FullMethodName)
		}
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(server.Stop)
		reply, err := dialMultiplexed(t, credentials, listener.Addr().String()).Search(WithTokenCheck(t.Context(), &pb.TokenCheck{Revision: 7}), &pb.SearchRequest{})
		require.NoError(t, err)
		require.Equal(t, isInline, strings.Contains(reply.GenerationName, "readFrames"), reply.GenerationName)
		require.EqualValues(t, 7, reply.GenerationId)
	}
}
