package bench

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

// constantTransport answers every request with itself.
type constantTransport string

func (body constantTransport) RoundTrip(*http.Request) (*http.Response, error) {
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(string(body)))}, nil
}

func TestReplicaThatStaysUnhealthyBreaksAGuard(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		transport := constantTransport(`{"partitions": [{"replicas": [{"address": "a", "healthy": true}, {"address": "b", "state": "indexing"}]}]}`)
		cluster := client.New([]string{"http://router.invalid"}, "", client.WithHTTPClient(&http.Client{Transport: transport}))
		defer cluster.Close()
		run := &rebuildRun{environment: &environment{client: cluster}, result: newPassingResult()}
		waited, err := run.waitUntilReplicasAnswer(t.Context())
		require.NoError(t, err)
		run.result.Job.ReplicaWait = waited
		run.result.computeVerdict()
		require.Equal(t, []string{"the guard replica_wait broke"}, run.result.NoRateReasons)
		require.Nil(t, run.result.RebuildRate)
		require.Contains(t, formatResult(t, run.result), "indexing:1")
	})
}
