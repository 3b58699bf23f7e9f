package chaos

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDamageExcusesCorruptionOnlyOnItsNode(t *testing.T) {
	directory, r := t.TempDir(), &run{}
	require.NoError(t, os.Mkdir(filepath.Join(directory, "logs"), 0o700))
	damagedPath, otherPath := filepath.Join(directory, "logs/node1.log"), filepath.Join(directory, "logs/node2.log")
	report := []byte(`level=ERROR msg="rejoining under a new identity" cause="store is corrupt"`)
	r.markNodeDamaged(&clusterProcess{LogPath: damagedPath})
	require.NoError(t, os.WriteFile(damagedPath, report, 0o600))
	require.NoError(t, (&Result{}).scanLogs(directory, r.isNodeDamaged))
	require.NoError(t, os.WriteFile(otherPath, report, 0o600))
	require.ErrorContains(t, (&Result{}).scanLogs(directory, r.isNodeDamaged), "node2.log")
}
