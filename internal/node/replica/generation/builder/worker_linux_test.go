package builder

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const parentVariable = "GENSWITCH_TEST_WORKER_PARENT"

func TestWorkerDiesWithItsParent(t *testing.T) {
	if os.Getenv(parentVariable) != "" {
		// Like a starved worker, a stopped one does not see the end of its input.
		processID := startTestWorker(t).processID
		require.NoError(t, syscall.Kill(processID, syscall.SIGSTOP))
		fmt.Fprintln(os.Stderr, processID)
		time.Sleep(time.Minute)
		return
	}
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	parent := exec.Command(os.Args[0], "-test.run", t.Name())
	parent.Env, parent.Stderr = append(os.Environ(), parentVariable+"=1"), writer
	require.NoError(t, errors.Join(parent.Start(), writer.Close(), reader.SetDeadline(time.Now().Add(30*time.Second))))
	var workerID int
	_, err = fmt.Fscan(bufio.NewReader(reader), &workerID)
	require.NoError(t, errors.Join(err, parent.Process.Kill()))
	_ = parent.Wait() // The error is the signal.
	// The worker holds the last writing end of the pipe.
	if _, err := io.Copy(io.Discard, reader); err != nil {
		t.Fatalf("worker %d outlived its parent: %v", workerID, errors.Join(err, syscall.Kill(workerID, syscall.SIGKILL)))
	}
}

func TestTimeOfAnIdlePriorityWorkerCountsAsNice(t *testing.T) {
	worker, err := StartWorker(IdlePriority)
	require.NoError(t, err)
	defer worker.Stop()
	status, err := worker.readStatus()
	require.NoError(t, err)
	require.Equal(t, maxNice, status.Nice)
}
