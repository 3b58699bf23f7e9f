package localcluster

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/cluster/transport"
)

func TestStartReportsExitAndReleasesDirectory(t *testing.T) {
	// Given the arguments of a node, sh fails with a message that names the missing script "node".
	shell, err := exec.LookPath("sh")
	require.NoError(t, err)
	config := Config{Binary: shell, DataDirectory: t.TempDir()}
	require.NoError(t, transport.CreateCredentials(filepath.Join(config.DataDirectory, CredentialsDirectoryName)))
	manifestPath := filepath.Join(config.DataDirectory, ManifestFileName)
	require.NoError(t, os.WriteFile(manifestPath, []byte("{}"), 0o600))

	unlock, err := lockDirectory(config.DataDirectory)
	require.NoError(t, err)
	if _, err := Start(t.Context(), config); !errors.Is(err, ErrDirectoryInUse) {
		t.Fatalf("error is %v, expected %v", err, ErrDirectoryInUse)
	}
	_, err = os.Stat(manifestPath)
	require.NoError(t, errors.Join(err, unlock()))

	for range 2 {
		if _, err := Start(t.Context(), config); err == nil || !strings.Contains(err.Error(), "exited during startup") {
			t.Fatalf("error is %v, expected it to report the exit", err)
		}
	}
	if _, err := os.Stat(manifestPath); !errors.Is(err, os.ErrNotExist) {
		t.Fatalf("stat of the old %s: error is %v, expected it to be removed", ManifestFileName, err)
	}
}
