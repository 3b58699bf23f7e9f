package deploy

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
	"github.com/genswitch/genswitch/internal/testing/testcluster"
)

func TestMain(m *testing.M) { os.Exit(testcluster.RunTests(m)) }

func reserveAddress(t *testing.T) string {
	ports, err := localcluster.ReservePorts(1)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, ports.Release()) })
	return fmt.Sprint("127.0.0.1:", ports.BasePort)
}

// startServer runs a program until the test ends.
func startServer(t *testing.T, program string, arguments ...string) *exec.Cmd {
	var output strings.Builder
	command := exec.CommandContext(t.Context(), program, arguments...)
	command.Stdout, command.Stderr = &output, &output
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		if _ = command.Wait(); t.Failed() {
			t.Logf("end of %s:\n%s", program, output.String()[max(0, output.Len()-2000):])
		}
	})
	return command
}

func runProgram(t *testing.T, input, program string, arguments ...string) (string, error) {
	var errorOutput strings.Builder
	command := exec.CommandContext(t.Context(), program, arguments...)
	command.Stdin, command.Stderr = strings.NewReader(input), &errorOutput
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("%w: %s", err, &errorOutput)
	}
	return string(output), err
}

func waitUntilSuccess(t *testing.T, attempt func() error) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	require.NoError(t, ctxtime.RetryUntilSuccess(ctx, 200*time.Millisecond, attempt))
}

func writeFile(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}
