package cli

import (
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStartedDrainIsNotReportedAsRefused(t *testing.T) {
	for _, c := range []struct {
		pollStatus       int
		pollCode, nodes  string
		expectedExitCode int
	}{
		{401, "unauthenticated", "", exitIncomplete},
		{409, "epoch_conflict", "", exitSuccess},
		{409, "epoch_conflict", `{"id": "0a"}`, exitFailure},
	} {
		startMockRouter(t, func(writer http.ResponseWriter, request *http.Request) {
			response := `{"id": "0a", "state": "draining", "nodes": [` + c.nodes + `]}`
			if request.URL.Path == "/v1/nodes/0a/drain" {
				writer.WriteHeader(c.pollStatus)
				response = `{"code": "` + c.pollCode + `"}`
			}
			_, _ = io.WriteString(writer, response)
		})
		exitCode, _, errorOutput := runArguments(t, "node drain node-a:7710", "")
		require.Equal(t, c.expectedExitCode, exitCode, errorOutput)
	}
}
