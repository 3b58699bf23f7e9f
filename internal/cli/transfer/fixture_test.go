package transfer

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/genswitch/genswitch/client"
)

func requireErrorText(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("error is %v, expected it to contain %q", err, expected)
	}
}

func startMockRouter(t *testing.T, handler http.HandlerFunc) *client.Client {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	api := client.New([]string{server.URL}, "token", client.WithoutRetries())
	t.Cleanup(api.Close)
	return api
}

// mockBulk records the lines that it accepts.
type mockBulk struct {
	api       *client.Client
	clusterID string
	mutex     sync.Mutex
	historyID string
	lines     []string
	// getStatus, if not nil, chooses the status of a line under mutex. 401 fails the whole request.
	getStatus func(line string) int
}

func startMockBulk(t *testing.T) *mockBulk {
	mock := &mockBulk{clusterID: "1"}
	mock.api = startMockRouter(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/readyz" {
			mock.mutex.Lock()
			defer mock.mutex.Unlock()
			_ = json.NewEncoder(writer).Encode(map[string]string{"cluster_id": mock.clusterID, "history_id": mock.historyID})
			return
		}
		body, err := io.ReadAll(request.Body)
		if err != nil {
			return
		}
		var response client.BulkResponse
		for line := range bytes.Lines(body) {
			status := mock.writeLine(string(bytes.TrimSpace(line)))
			if status == http.StatusUnauthorized {
				writer.WriteHeader(status)
				return
			}
			response.Items = append(response.Items, client.BulkItem{Status: status, WriteResult: client.WriteResult{Result: client.ResultApplied}})
		}
		_ = json.NewEncoder(writer).Encode(response)
	})
	return mock
}

func (m *mockBulk) writeLine(line string) int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	status := http.StatusOK
	if m.getStatus != nil {
		status = m.getStatus(line)
	}
	if status == http.StatusOK {
		m.lines = append(m.lines, line)
	}
	return status
}

func newImportOptions(t *testing.T, format Format) ImportOptions {
	directory := t.TempDir()
	return ImportOptions{
		SourceOptions: SourceOptions{Format: format, Org: "acme", Version: 1}, Concurrency: 4,
		CheckpointPath: filepath.Join(directory, "checkpoint"), RefusedPath: filepath.Join(directory, "refused"),
	}
}
