package cli

import (
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTruncatedResponseLeavesTheOutcomeUnknown(t *testing.T) {
	for _, contentLength := range []string{"1", "100"} {
		startMockRouter(t, func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Content-Length", contentLength)
			_, _ = io.WriteString(writer, "{")
		})
		code, _, errorOutput := runArguments(t, "org erase acme --confirm acme", "")
		require.Equal(t, exitIncomplete, code, errorOutput)
	}
}
