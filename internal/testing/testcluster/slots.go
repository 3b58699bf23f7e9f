package testcluster

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/genswitch/genswitch/internal/cli/localcluster"
)

const coresPerTest = 2

var parallelSlots = make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/coresPerTest))

var findSourceRoot = sync.OnceValues(func() (string, error) { return localcluster.FindSourceRoot(context.Background()) })

// RunInParallel is t.Parallel for a test with a cluster: it allows one such test for every two cores.
// `go test` also runs several packages at a time, each with as many.
func RunInParallel(t *testing.T) { acquireSlot(t, unix.LOCK_SH) }

// RunExclusively is RunInParallel for a test whose open-loop traffic needs two cores. If the machine has
// only one slot, no test of another package holds its own meanwhile: two overloaded clusters take
// several times longer together than one after the other.
func RunExclusively(t *testing.T) { acquireSlot(t, unix.LOCK_EX) }

func acquireSlot(t *testing.T, lockMode int) {
	t.Parallel()
	parallelSlots <- struct{}{}
	t.Cleanup(func() { <-parallelSlots })
	if cap(parallelSlots) > 1 {
		return
	}
	// Two directories of the source tree serve as locks. The outer one keeps a stream of shared locks
	// from starving an exclusive one.
	root, err := findSourceRoot()
	if err != nil {
		t.Fatal(err)
	}
	defer lockDirectory(t, root, unix.LOCK_EX)()
	t.Cleanup(lockDirectory(t, filepath.Join(root, "internal"), lockMode))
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
