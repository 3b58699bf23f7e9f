package transfer

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFailedExportKeepsEarlierBackup(t *testing.T) {
	api := startMockRouter(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/v1/cuts/seal" {
			writer.WriteHeader(http.StatusUnauthorized)
			return
		}
		serveCut(writer, request)
	})
	path := filepath.Join(t.TempDir(), "backup.ndjson")
	require.NoError(t, os.WriteFile(path, []byte("earlier"), 0o600))
	_, err := ExportFile(t.Context(), api, path, ExportOptions{})
	requireErrorText(t, err, "401")
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	if entries, _ := os.ReadDir(filepath.Dir(path)); string(content) != "earlier" || len(entries) != 1 {
		t.Errorf("the file has %q, and the directory %v", content, entries)
	}
}
