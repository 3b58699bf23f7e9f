package cli

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestEstimateBuildsNothingAndFailsWithoutDiskSpace(t *testing.T) {
	for fits, expectedCode := range map[bool]int{true: exitSuccess, false: exitRefused} {
		startMockRouter(t, func(writer http.ResponseWriter, request *http.Request) {
			assert.True(t, request.Method == http.MethodGet || request.URL.Path == "/v1/estimate", request.URL.Path)
			_, _ = fmt.Fprintf(writer, `{"fits": %t, "seconds": 90, "nodes": [{"address": "node:1", "disk_bytes": 2500000}]}`, fits)
		})
		code, output, errorOutput := runArguments(t, "rebuild --scheme english --estimate", "")
		require.Equal(t, expectedCode, code, errorOutput)
		require.Regexp(t, `(?s)node:1 .* 2\.5 MB .*about 1m30s`, output)
	}
}
