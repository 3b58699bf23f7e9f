package store

import (
	"log/slog"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFatalErrorExitsWithOne(t *testing.T) {
	const childVariable = "GENSWITCH_TEST_FATAL_ERROR"
	if os.Getenv(childVariable) != "" {
		pebbleLogger{slog.Default()}.Fatalf("sync failed: %s", "EIO")
	}
	child := exec.Command(os.Args[0], "-test.run", t.Name())
	child.Env = append(os.Environ(), childVariable+"=1")
	output, err := child.CombinedOutput()
	require.EqualError(t, err, "exit status 1")
	require.Contains(t, string(output), "sync failed: EIO")
}
