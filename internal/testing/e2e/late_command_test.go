package e2e

import (
	"bufio"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
)

// queueRequest writes a request to the socket of a router. The result waits for its status.
func (f *fixture) queueRequest(method, url, token, requestID string) (readStatus func() int) {
	request, err := http.NewRequestWithContext(f.t.Context(), method, url, nil)
	require.NoError(f.t, err)
	request.Header.Set("Authorization", "Bearer "+token)
	request.Header.Set(api.RequestIDHeader, requestID)
	connection, err := net.Dial("tcp", request.Host)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = connection.Close() })
	require.NoError(f.t, request.Write(connection))
	return func() int {
		response, err := http.ReadResponse(bufio.NewReader(connection), request)
		require.NoError(f.t, err)
		require.NoError(f.t, response.Body.Close())
		return response.StatusCode
	}
}

func TestLateCommandsUndoNothing(t *testing.T) {
	cluster := startParallelFixture(t, localcluster.Config{RouterCount: 2, PartitionCount: 1})
	urls := cluster.GetRouterURLs()
	f := connectFixture(t, urls[:1], cluster.Token)
	f.buildNewGeneration()
	path := "/v1/generations/" + f.getNewGeneration().Name

	require.NoError(t, cluster.Routers[1].Pause())
	// The signal is asynchronous.
	for probe := client.New(urls[1:], "", client.WithoutRetries(), client.WithAttemptTimeout(time.Second)); probe.CheckReady(t.Context()) == nil; {
	}
	readStatus := f.queueRequest(http.MethodPost, urls[1]+path+"/cutover", cluster.Token, "")
	time.Sleep(time.Second) // The request's age must exceed the rounding of the kernel and the latency of one call.
	f.cutOver()
	f.rollBack()
	require.NoError(t, cluster.Routers[1].Resume())
	require.Equal(t, http.StatusConflict, readStatus())

	ids := []uint64{f.getNewGeneration().ID}
	for range 2 {
		require.Equal(t, http.StatusNoContent, f.queueRequest(http.MethodDelete, urls[0]+path+"?force=true", cluster.Token, "drop")())
		f.createNewGeneration(true)
		ids = append(ids, f.getNewGeneration().ID)
	}
	require.Greater(t, ids[1], ids[0])
	require.Equal(t, ids[1], ids[2])
}
