package builder

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/engine/analysis"
)

func TestMain(m *testing.M) {
	RunIfWorker()
	m.Run()
}

func startTestWorker(t testing.TB) *Worker {
	worker, err := StartWorker(NormalPriority)
	require.NoError(t, err)
	t.Cleanup(worker.Stop)
	return worker
}

func TestWorkerNeverOverwritesAFile(t *testing.T) {
	const content = "the file of a restarted node"
	path := filepath.Join(t.TempDir(), "1.seg.tmp")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	err := startTestWorker(t).BuildFile(t.Context(), []byte(analysis.InitialSchemeJSON), path, nil, nil)
	if actual, _ := os.ReadFile(path); err == nil || string(actual) != content {
		t.Fatalf("error=%v, content=%q, expected an error and %q", err, actual, content)
	}
}
