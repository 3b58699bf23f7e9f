package cli

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const appliedBulkResponse = `{"items": [{"line": 1, "status": 200, "result": "applied"}]}`

func TestImportIsRefusedOnlyIfItChangedNothing(t *testing.T) {
	t.Chdir(t.TempDir())
	startMockRouter(t, func(writer http.ResponseWriter, request *http.Request) {
		switch body, _ := io.ReadAll(request.Body); {
		case bytes.Contains(body, []byte("401")):
			writer.WriteHeader(http.StatusUnauthorized)
		case bytes.Contains(body, []byte("429")):
			writer.WriteHeader(http.StatusTooManyRequests)
		default:
			_, _ = io.WriteString(writer, appliedBulkResponse)
		}
	})
	for _, test := range []struct {
		flags, input string
		expectedCode int
	}{
		{"", `{"id": 401}`, exitRefused},
		{"", `{"op": "erase_org"}` + "\n" + `{"id": 401}`, exitFailure},
		{"--timeout 300ms", `{"id": 429}`, exitIncomplete},
		{"--allow group:a;group:b", `{"id": 1}`, exitUsage},
	} {
		code, _, errorOutput := runArguments(t, "import - --org a "+test.flags, test.input)
		require.Equal(t, test.expectedCode, code, errorOutput)
	}
}

func TestOverlappingImportsKeepTheirOwnRefusedLines(t *testing.T) {
	t.Chdir(t.TempDir())
	startMockRouter(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPost {
			code, _, errorOutput := runArguments(t, "import -", `{"id": "second"}`)
			assert.Equal(t, exitRefused, code, errorOutput)
		}
		_, _ = io.WriteString(writer, appliedBulkResponse)
	})
	code, _, errorOutput := runArguments(t, "import -", `{"org": "a", "id": 1}`+"\n"+`{"org": "a", "id": "first", "unknown": 1}`)
	require.Equal(t, exitPartial, code, errorOutput)
	for path, expected := range map[string]string{"stdin.refused.ndjson": "first", fmt.Sprintf("stdin.%d.refused.ndjson", os.Getpid()): "second"} {
		refused, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Contains(t, string(refused), expected)
	}
}
