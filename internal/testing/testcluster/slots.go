package testcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/genswitch/genswitch/internal/cli/localcluster"
)

const (
	coresPerTest = 2
	// minSlotCount lets one package use both cores of a small machine: the mean cluster waits for half of its time.
	minSlotCount = 2
	// longVariable names the environment variable that enables the long tests.
	longVariable = "GENSWITCH_TEST_LONG"
)

var parallelSlots = make(chan struct{}, max(min(minSlotCount, runtime.GOMAXPROCS(0)), runtime.GOMAXPROCS(0)/coresPerTest))

var findSourceRoot = sync.OnceValues(func() (string, error) { return localcluster.FindSourceRoot(context.Background()) })

// MarkLongTest skips the test unless GENSWITCH_TEST_LONG is set, as it is in .ci/run. Without such tests, `go test ./...`
// fits in 10 minutes on two cores. journal/test-duration.md lists them.
func MarkLongTest(t *testing.T) {
	t.Helper()
	if os.Getenv(longVariable) == "" {
		t.Skip(longVariable + " is not set")
	}
}

// RunInParallel is t.Parallel for a test with a cluster: it allows one such test for every two cores, and at least minSlotCount.
// `go test` also runs several packages at a time, and all of them together run one for every core.
func RunInParallel(t *testing.T) { acquireSlot(t, unix.LOCK_SH) }

// RunExclusively is RunInParallel for a test whose open-loop traffic needs two cores. If the machine has
// fewer than four, no other test holds a slot meanwhile: two overloaded clusters take
// several times longer together than one after the other.
func RunExclusively(t *testing.T) { acquireSlot(t, unix.LOCK_EX) }

func acquireSlot(t *testing.T, lockMode int) {
	t.Parallel()
	parallelSlots <- struct{}{}
	t.Cleanup(func() { <-parallelSlots })
	if runtime.GOMAXPROCS(0) < 2*coresPerTest {
		lockMachine(t, lockMode)
	}
	acquireMachineSlot(t)
}

// lockMachine uses two directories of the source tree as locks. The outer one keeps a stream of shared locks from starving an exclusive one.
func lockMachine(t *testing.T, lockMode int) {
	root, err := findSourceRoot()
	if err != nil {
		t.Fatal(err)
	}
	defer lockDirectory(t, root, unix.LOCK_EX)()
	t.Cleanup(lockDirectory(t, filepath.Join(root, "internal"), lockMode))
}

// acquireMachineSlot locks one of GOMAXPROCS files, which the test processes of all packages share, until the test ends.
func acquireMachineSlot(t *testing.T) {
	const pollInterval = 100 * time.Millisecond
	for ; ; time.Sleep(pollInterval) {
		for slot := range runtime.GOMAXPROCS(0) {
			file, err := os.Create(filepath.Join(os.TempDir(), fmt.Sprintf("genswitch-test-slot-%d-%d", os.Getuid(), slot)))
			if err != nil {
				t.Fatal(err)
			}
			if err = unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err == nil {
				t.Cleanup(func() { _ = file.Close() })
				return
			}
			if _ = file.Close(); !errors.Is(err, unix.EWOULDBLOCK) {
				t.Fatal(err)
			}
		}
	}
}

func lockDirectory(t *testing.T, path string, lockMode int) (unlock func()) {
	directory, err := os.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	for err = unix.EINTR; errors.Is(err, unix.EINTR); {
		err = unix.Flock(int(directory.Fd()), lockMode)
	}
	if err != nil {
		t.Fatal(errors.Join(err, directory.Close()))
	}
	return func() { _ = directory.Close() }
}
