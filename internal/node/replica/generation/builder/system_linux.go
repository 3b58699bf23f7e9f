package builder

import (
	"cmp"
	"errors"
	"io"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/genswitch/genswitch/internal/load/pressure"
)

// pipeCapacityBytes is the most that Linux grants an unprivileged process by default.
const pipeCapacityBytes = 1 << 20

const (
	hugePageHeapBytes = 512 << 20
	timerSlack        = 5 * time.Millisecond
	yieldInterval     = 150 * time.Microsecond
)

// getExecutable names the running program, even if its file has since been replaced by an upgrade.
func getExecutable() string { return "/proc/self/exe" }

func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
}

// startWithTimerSlack needs a locked thread, whose slack the process inherits. After a slow system call, the runtime's monitor
// thread would otherwise wake every 20 µs, which takes 3% of a worker's time.
func startWithTimerSlack(process *exec.Cmd) error {
	setSlack := func(slack time.Duration) { _ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(slack), 0, 0, 0) } // It is only a hint.
	setSlack(timerSlack)
	defer setSlack(0) // 0 restores the default.
	return process.Start()
}

// lowerPriority moves every thread to SCHED_IDLE or SCHED_BATCH. A new thread inherits its creator's policy, so
// the second pass catches those that were created during the first.
func lowerPriority(processID int, priority Priority) error {
	inherited, err := unix.SchedGetAttr(0, 0)
	if err != nil {
		return err
	}
	attributes := unix.SchedAttr{Policy: unix.SCHED_IDLE, Nice: maxNice}
	if priority == LowPriority {
		attributes = unix.SchedAttr{Policy: unix.SCHED_BATCH, Nice: min(inherited.Nice+lowPriorityNice, maxNice)}
	}
	setAttributes := func(id int) error {
		// SCHED_IDLE ignores the nice value of attributes. Only a positive one makes /proc/stat tell the worker's time from serving's.
		return cmp.Or(unix.Setpriority(unix.PRIO_PROCESS, id, int(attributes.Nice)), unix.SchedSetAttr(id, &attributes, 0))
	}
	return errors.Join(visitThreads(processID, setAttributes), visitThreads(processID, setAttributes))
}

// newCoreYielder returns a function that offers the core to other processes, at most once in each yieldInterval. SCHED_IDLE ranks a
// worker only within its cgroup or session. A proxy or a router in another one would wait for the end of the worker's time slice,
// at each hop of each request (journal/worker-yield.md).
func newCoreYielder() func() {
	start, dueDuration := time.Now(), time.Duration(0)
	return func() {
		if time.Since(start) >= dueDuration {
			_, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0) // It cannot fail.
			dueDuration = time.Since(start) + yieldInterval
		}
	}
}

// visitThreads ignores the threads that exit meanwhile.
func visitThreads(processID int, visit func(threadID int) error) error {
	threads, err := procfs.AllThreads(processID)
	for _, thread := range threads {
		if err := visit(thread.PID); err != nil && !errors.Is(err, unix.ESRCH) {
			return err
		}
	}
	return err
}

// raiseOutOfMemoryScore makes the kernel kill a worker before its node. It is best effort.
func raiseOutOfMemoryScore() { _ = os.WriteFile("/proc/self/oom_score_adj", []byte("1000"), 0) }

// requestHugePages makes the heap that a worker will use eligible for transparent huge pages. Its
// tables are probed at random, so small pages cost a TLB miss per probe, and a page fault per 4 KiB.
// The Go runtime never asks for them, but it reuses the address range of a freed allocation.
func requestHugePages() {
	pressure.AdviseHugeHeap(hugePageHeapBytes)
	runtime.GC()
}

// growPipe lets the node write ahead, so that a worker seldom waits for it. It is best effort.
func growPipe(pipe io.Closer) {
	if file, isFile := pipe.(syscall.Conn); isFile {
		if raw, err := file.SyscallConn(); err == nil {
			_ = raw.Control(func(descriptor uintptr) { _, _ = unix.FcntlInt(descriptor, unix.F_SETPIPE_SZ, pipeCapacityBytes) })
		}
	}
}
