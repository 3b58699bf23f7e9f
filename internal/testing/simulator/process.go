package simulator

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"os"
	"slices"
	"time"

	"github.com/genswitch/genswitch/internal/base/fault"
)

const (
	// stepDuration is the virtual time for which a goroutine occupies its process until it blocks.
	stepDuration = 3 * time.Microsecond
	// syncDuration is added to fault.Plan.SyncDelay.
	syncDuration = 300 * time.Microsecond
	// terminationTimeout is the time after which Terminate kills.
	terminationTimeout = 5 * time.Second
)

// execution is one run of a process.
type execution struct {
	goroutines *goroutineSet
	faults     *faultState
	stalls     Stalls
	// closers has the open sockets and locks, by the order of their creation.
	closers     map[int]func() error
	closerCount int

	terminate context.CancelFunc
	exited    chan struct{}
	// isExitRequested is set by Terminate.
	isExitRequested bool
}

func newExecution() *execution {
	e := &execution{faults: newFaultState(), closers: map[int]func() error{}, exited: make(chan struct{})}
	e.goroutines = &goroutineSet{StepNanoseconds: int64(stepDuration), Value: e}
	return e
}

func getExecution() *execution { return getGoroutineSet().Value.(*execution) }

// closeAtExit returns a function that calls release once. The end of e calls it too.
func (e *execution) closeAtExit(release func() error) (closeOnce func() error) {
	index := e.closerCount
	e.closerCount++
	e.closers[index] = func() error {
		if e.closers[index] == nil {
			return net.ErrClosed
		}
		delete(e.closers, index)
		return release()
	}
	return e.closers[index]
}

// Process is one node or router, across its restarts. Its methods are those of localcluster.Process.
type Process struct {
	Name, Address, LogPath string
	// DataDirectory and MarkDirectory are empty for a router.
	DataDirectory, MarkDirectory string

	main   func(context.Context, *slog.Logger) error
	onExit func(*Process, error)
	plan   fault.Plan
	// slowdown multiplies stepDuration.
	slowdown int
	// running is nil while the process is not running.
	running                                *execution
	allowsSuccessfulExit, allowsFailedExit bool
}

// IsRunning reports whether the process exists. A paused process does.
func (p *Process) IsRunning() bool { return p.running != nil }

// Restart kills the process if it is running, and starts it again. It does not wait until the process serves requests.
func (p *Process) Restart() error {
	if err := p.Kill(); err != nil {
		return err
	}
	logFile, err := os.OpenFile(p.LogPath, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	e, result := newExecution(), make(chan error, 1)
	e.closeAtExit(logFile.Close)
	var ctx context.Context
	ctx, e.terminate = context.WithCancel(context.Background())
	p.running = e
	p.applySettings()
	reportExit := func(err error) {
		e.goroutines.IsPaused = true // No step may precede the kill.
		result <- err
	}
	e.goroutines.OnExit = func(code int) { reportExit(fmt.Errorf("exit code %d", code)) }
	e.goroutines.Start(func() { reportExit(p.main(ctx, slog.New(slog.NewTextHandler(logFile, nil)))) })
	go func() {
		select {
		case <-e.exited:
		case err := <-result:
			if p.running != e {
				return
			}
			isAllowed := e.isExitRequested || err == nil && p.allowsSuccessfulExit || err != nil && p.allowsFailedExit
			if killErr := p.Kill(); !isAllowed || killErr != nil {
				p.onExit(p, fmt.Errorf("result %v, cleanup %v", err, killErr)) //nolint:errorlint // Either can be nil.
			}
		}
	}()
	return nil
}

// Kill ends the process between two steps. It does nothing if the process is not running.
func (p *Process) Kill() error {
	e := p.running
	if e == nil {
		return nil
	}
	p.running = nil
	e.goroutines.Kill()
	close(e.exited)
	for _, index := range slices.Sorted(maps.Keys(e.closers)) {
		if closeOnce := e.closers[index]; closeOnce != nil {
			if err := closeOnce(); err != nil {
				return fmt.Errorf("kill %s: %w", p.Name, err)
			}
		}
	}
	return nil
}

// Terminate is like Kill, but first allows a graceful shutdown, also of a paused process.
func (p *Process) Terminate() error {
	e := p.running
	if e == nil {
		return nil
	}
	e.isExitRequested, e.goroutines.IsPaused = true, false
	e.terminate()
	select {
	case <-e.exited:
		return nil
	case <-time.After(terminationTimeout):
		return p.Kill()
	}
}

// Pause stops every goroutine of the process. Its timers and its sockets go on.
func (p *Process) Pause() error { return p.setPaused(true) }

// Resume ends Pause.
func (p *Process) Resume() error { return p.setPaused(false) }

func (p *Process) setPaused(isPaused bool) error {
	if p.running == nil {
		return fmt.Errorf("signal %s: %w", p.Name, os.ErrProcessDone)
	}
	p.running.goroutines.IsPaused = isPaused
	return nil
}

// AllowSuccessfulExit keeps an exit without an error, as after a drain, from being reported to Config.OnExit.
func (p *Process) AllowSuccessfulExit(isAllowed bool) { p.allowsSuccessfulExit = isAllowed }

// AllowFailedExit keeps an exit with an error, as after a disk failure, from being reported to Config.OnExit.
func (p *Process) AllowFailedExit(isAllowed bool) { p.allowsFailedExit = isAllowed }

// SetFaults replaces the process's fault plan, which persists across restarts.
func (p *Process) SetFaults(plan fault.Plan) error {
	p.plan = plan
	p.applySettings()
	return nil
}

// SetSlowdown makes each step of the process take factor times as long, also after a restart.
func (p *Process) SetSlowdown(factor int) {
	p.slowdown = factor
	p.applySettings()
}

func (p *Process) applySettings() {
	if e, plan := p.running, p.plan; e != nil {
		plan.DiskDirectory, plan.SyncDelay = p.DataDirectory, plan.SyncDelay+syncDuration
		e.faults.SetPlan(plan)
		e.goroutines.StepNanoseconds = int64(stepDuration) * int64(max(p.slowdown, 1))
	}
}
