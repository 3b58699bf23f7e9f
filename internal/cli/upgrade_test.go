package cli

import (
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestFinalizeReportsEachOutcome(t *testing.T) {
	for _, test := range []struct {
		status       int
		response     string
		expectedCode int
		expectedText string
	}{
		{http.StatusOK, `{"version": 2, "latest_version": 2}`, exitSuccess, "The cluster version is 2."},
		{http.StatusAccepted, `{"version": 2, "latest_version": 2, "pending_partitions": [7]}`, exitIncomplete, "Partitions [7]"},
		{http.StatusConflict, `{"code": "upgrade_blocked", "detail": "node b supports only 1"}`, exitRefused, "node b supports only 1"},
	} {
		startMockRouter(t, func(writer http.ResponseWriter, request *http.Request) {
			if request.Method == http.MethodGet {
				_, _ = io.WriteString(writer, `{"version": 1, "latest_version": 2}`)
				return
			}
			body, _ := io.ReadAll(request.Body)
			assert.JSONEq(t, `{"version": 2}`, string(body))
			writer.WriteHeader(test.status)
			_, _ = io.WriteString(writer, test.response)
		})
		code, output, errorOutput := runArguments(t, "upgrade finalize", "")
		require.Equal(t, test.expectedCode, code, errorOutput)
		require.Contains(t, output+errorOutput, test.expectedText)
	}
}

func TestFinalizeAsksForTheVersionOfUpgradedRouters(t *testing.T) {
	startMockRouter(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPost {
			body, _ := io.ReadAll(request.Body)
			assert.JSONEq(t, `{"version": 2}`, string(body))
		}
		_, _ = io.WriteString(writer, `{"version": 1, "latest_version": 1, "routers": [{"max_version": 1}, {"max_version": 2}]}`)
	})
	code, _, errorOutput := runArguments(t, "upgrade finalize", "")
	require.Equal(t, exitSuccess, code, errorOutput)
}
