package localcluster

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// terminationTimeout is the time between SIGTERM and SIGKILL.
const terminationTimeout = 5 * time.Second

// Process is one node or router, across its restarts. Its fields are constant and its methods are
// safe for concurrent use.
type Process struct {
	// Name is "node1", "router2" and so on.
	Name    string
	Address string
	// Argv starts the process, with an absolute executable path and absolute directories.
	Argv []string
	// LogPath receives the standard output and error of every run.
	LogPath string
	// DataDirectory and MarkDirectory are empty for a router. Removing the MarkDirectory of a stopped
	// node simulates a reboot of its machine.
	DataDirectory string
	MarkDirectory string
	// FaultPath is set by Config.EnableFaults, ProfileAddress by Config.EnableProfiling, and MetricsAddress by Config.EnableMetrics.
	FaultPath      string
	ProfileAddress string
	MetricsAddress string
	// Cgroup is set by Config.NodeLimits.
	Cgroup *Cgroup

	// listenAddress differs from Address if a proxy listens there.
	listenAddress string
	environment   []string
	cpus          []int
	onExit        func(*Process, error)
	// hasFailed means that the last exit was not with status 0.
	hasFailed atomic.Bool

	mutex sync.Mutex
	// run is nil while the process is not running.
	run *processRun
	// closed is set when the cluster stops, and prevents further runs.
	closed               bool
	allowsSuccessfulExit bool
	allowsFailedExit     bool
}

// processRun is one execution of a Process.
type processRun struct {
	handle *os.Process
	exited chan struct{}
	// exitRequested and paused are protected by Process.mutex.
	exitRequested bool
	paused        bool
}

// StartProcess runs argv outside any Cluster, with an empty environment, and appends its output to
// logPath. onExit, if not nil, is called if it exits without Kill or Terminate.
func StartProcess(argv []string, logPath string, onExit func(*Process, error)) (*Process, error) {
	process := &Process{Name: filepath.Base(argv[0]), Argv: argv, LogPath: logPath, environment: []string{}, onExit: onExit}
	return process, process.startRun()
}

// GetPID returns the operating system's process ID, or 0 if the process is not running.
func (p *Process) GetPID() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.run == nil {
		return 0
	}
	return p.run.handle.Pid
}

// IsRunning reports whether the process exists. A paused process does.
func (p *Process) IsRunning() bool { return p.GetPID() != 0 }

// Restart kills the process if it is running, and starts it again. It does not wait until the
// process serves requests.
func (p *Process) Restart() error {
	if err := p.Kill(); err != nil {
		return err
	}
	return p.startRun()
}

// Kill sends SIGKILL and waits for the exit. It does nothing if the process is not running.
func (p *Process) Kill() error { return p.requestExit(syscall.SIGKILL) }

// Terminate is like Kill, but first allows a graceful shutdown, also of a paused process.
func (p *Process) Terminate() error { return p.requestExit(syscall.SIGTERM) }

// AllowSuccessfulExit keeps an exit with status 0, as after a drain, from being reported to OnExit.
func (p *Process) AllowSuccessfulExit(isAllowed bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.allowsSuccessfulExit = isAllowed
}

// AllowFailedExit keeps an exit with an error, as after a disk failure, from being reported to OnExit.
func (p *Process) AllowFailedExit(isAllowed bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.allowsFailedExit = isAllowed
}

// Pause sends SIGSTOP, and on Linux waits until every thread has stopped.
func (p *Process) Pause() error { return p.setPaused(true) }

// Resume sends SIGCONT.
func (p *Process) Resume() error { return p.setPaused(false) }

// SetGroupPaused stops or continues the process together with its workers (Linux only). It does not wait,
// and does nothing while the process is not running or Pause is in effect.
func (p *Process) SetGroupPaused(isPaused bool) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.run == nil || p.run.paused {
		return nil
	}
	signal := syscall.SIGCONT
	if isPaused {
		signal = syscall.SIGSTOP
	}
	if err := syscall.Kill(-p.run.handle.Pid, signal); err != nil && !errors.Is(err, syscall.ESRCH) {
		return fmt.Errorf("signal the process group of %s: %w", p.Name, err)
	}
	return nil
}

// ReadLogTail returns the last byteCount bytes of the log, or a description of why it is unreadable.
func (p *Process) ReadLogTail(byteCount int64) string {
	file, err := os.Open(p.LogPath)
	if err != nil {
		return err.Error()
	}
	defer func() { _ = file.Close() }()
	size, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return err.Error()
	}
	tail, err := io.ReadAll(io.NewSectionReader(file, max(0, size-byteCount), byteCount))
	if err != nil {
		return err.Error()
	}
	return string(tail)
}

func (p *Process) startRun() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.closed {
		return fmt.Errorf("start %s: the cluster is stopped", p.Name)
	}
	if p.run != nil {
		return fmt.Errorf("start %s: already running with PID %d", p.Name, p.run.handle.Pid)
	}
	logFile, err := os.OpenFile(p.LogPath, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer func() { _ = logFile.Close() }() // The child has its own descriptor.

	argv := p.Cgroup.wrapCommand(p.Argv)
	command := exec.Command(argv[0], argv[1:]...)
	command.Env = p.environment
	command.Stdout, command.Stderr = logFile, logFile
	result, err := spawnCommand(command, p.cpus)
	if err != nil {
		return fmt.Errorf("start %s: %w", p.Name, err)
	}
	run := &processRun{handle: command.Process, exited: make(chan struct{})}
	p.run = run
	go func() {
		p.recordExit(run, <-result)
	}()
	return nil
}

func (p *Process) recordExit(run *processRun, err error) {
	p.hasFailed.Store(err != nil)
	p.mutex.Lock()
	p.run = nil
	unexpected := !run.exitRequested && (err == nil && !p.allowsSuccessfulExit || err != nil && !p.allowsFailedExit)
	p.mutex.Unlock()
	if unexpected && p.onExit != nil {
		if err == nil {
			err = errSuccessfulExit
		}
		p.onExit(p, err)
	}
	close(run.exited)
}

func (p *Process) setPaused(paused bool) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.run == nil {
		return fmt.Errorf("signal %s: %w", p.Name, os.ErrProcessDone)
	}
	p.run.paused = paused
	if paused {
		if err := p.run.handle.Signal(syscall.SIGSTOP); err != nil {
			return err
		}
		return waitUntilStopped(p.run.handle.Pid)
	}
	return p.run.handle.Signal(syscall.SIGCONT)
}

func (p *Process) requestExit(signal syscall.Signal) error {
	p.mutex.Lock()
	run := p.run
	if run != nil {
		run.exitRequested = true
	}
	p.mutex.Unlock()
	if run == nil {
		return nil
	}
	for _, signal := range []syscall.Signal{signal, syscall.SIGCONT} {
		if err := run.handle.Signal(signal); err != nil && !errors.Is(err, os.ErrProcessDone) {
			return fmt.Errorf("signal %s: %w", p.Name, err)
		}
	}
	select {
	case <-run.exited:
		return nil
	case <-time.After(terminationTimeout):
		return p.Kill()
	}
}

// stopPermanently ends the process with signal and prevents restarts.
func (p *Process) stopPermanently(signal syscall.Signal) error {
	p.mutex.Lock()
	p.closed = true
	p.mutex.Unlock()
	return p.requestExit(signal)
}

// spawnCommand starts command so that it cannot outlive this process. The channel receives the
// result of command.Wait.
func spawnCommand(command *exec.Cmd, cpus []int) (<-chan error, error) {
	command.SysProcAttr = newProcessAttributes()
	started, result := make(chan error, 1), make(chan error, 1)
	go func() {
		// The parent-death signal and the affinity belong to the forking thread. It stays locked, so it
		// lives as long as the child and is then discarded.
		runtime.LockOSThread()
		var err error
		if len(cpus) > 0 {
			err = setThreadAffinity(cpus)
		}
		if err == nil {
			err = command.Start()
		}
		started <- err
		if err == nil {
			result <- command.Wait()
		}
	}()
	return result, <-started
}
