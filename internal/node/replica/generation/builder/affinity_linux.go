package builder

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
)

// Linux treats a core with only SCHED_IDLE tasks as idle. It therefore puts two workers on one core, and leaves another without
// any. Pinning each to a core of its own recovers about a tenth of the cores (journal/faster-rebuild.md).
const (
	pinInterval = 250 * time.Millisecond
	// A pinned worker that gets less of an interval than minPinnedShare is released for the next, so that it can leave a busy core.
	// Serving leaves short gaps on every core, which only a worker that stays there can use (journal/worker-yield.md).
	minPinnedShare = 0.1
	maxCoreCount   = 1024
)

// startPinning keeps the process on a core that no other worker of the machine has, until stop is called. It is best effort.
func startPinning(processID int) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var pinning sync.WaitGroup
	pinning.Go(func() {
		for pinUntilStarved(ctx, processID); ctxtime.TrySleep(ctx, pinInterval); {
			pinUntilStarved(ctx, processID)
		}
	})
	return func() {
		cancel()
		pinning.Wait()
	}
}

func pinUntilStarved(ctx context.Context, processID int) {
	var allowed, pinned unix.CPUSet
	process, err := procfs.NewProc(processID)
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return
	}
	previous, _ := process.Stat() // It is zero after an error.
	core, lock, err := lockFreeCore("@genswitch-worker-core-", &allowed, int(previous.Processor))
	if err != nil {
		return
	}
	defer unix.Close(lock) //nolint:errcheck // The socket has no data.
	setAffinity := func(cores *unix.CPUSet) {
		_ = visitThreads(processID, func(id int) error { return unix.SchedSetaffinity(id, cores) })
	}
	pinned.Set(core)
	setAffinity(&pinned)
	defer setAffinity(&allowed)
	for ctxtime.TrySleep(ctx, pinInterval) {
		current, _ := process.Stat()
		if current.CPUTime()-previous.CPUTime() < minPinnedShare*pinInterval.Seconds() {
			return
		}
		previous = current
	}
}

const nodeLockPrefix = "@genswitch-node-core-"

// announceNode locks one of the process's cores under nodeLockPrefix, until it exits.
var announceNode = sync.OnceFunc(func() {
	var allowed unix.CPUSet
	if unix.SchedGetaffinity(0, &allowed) == nil {
		_, _, _ = lockFreeCore(nodeLockPrefix, &allowed, 0) // It fails if there are more nodes than cores.
	}
})

// GetCoreShare returns the cores of this process divided by the nodes that run on them, rounded up. A node counts from its first call.
func GetCoreShare() int {
	announceNode()
	var allowed unix.CPUSet
	_ = unix.SchedGetaffinity(0, &allowed) // The share is 0 after an error.
	return computeCoreShare(nodeLockPrefix, &allowed)
}

func computeCoreShare(namePrefix string, allowed *unix.CPUSet) int {
	nodeCount := 0
	for core := range maxCoreCount {
		var probed unix.CPUSet
		if probed.Set(core); !allowed.IsSet(core) {
			continue
		}
		if _, descriptor, err := lockFreeCore(namePrefix, &probed, core); err == nil {
			_ = unix.Close(descriptor)
		} else {
			nodeCount++
		}
	}
	nodeCount = max(nodeCount, 1)
	return (allowed.Count() + nodeCount - 1) / nodeCount
}

// lockFreeCore returns the first free one of allowed from firstCore on, and the descriptor that holds it. The lock is the
// abstract name of a socket that never listens, so it also covers the other nodes of a machine, and ends with its process.
func lockFreeCore(namePrefix string, allowed *unix.CPUSet, firstCore int) (core, descriptor int, err error) {
	if descriptor, err = unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0); err != nil {
		return 0, 0, err
	}
	for offset := range maxCoreCount {
		core = (firstCore + offset) % maxCoreCount
		if allowed.IsSet(core) && unix.Bind(descriptor, &unix.SockaddrUnix{Name: fmt.Sprint(namePrefix, core)}) == nil {
			return core, descriptor, nil
		}
	}
	_ = unix.Close(descriptor)
	return 0, 0, unix.EADDRINUSE
}
