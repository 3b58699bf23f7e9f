package chaos

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/testing/history"
	"github.com/genswitch/genswitch/internal/testing/workload"
)

// injection is one step in execution. It belongs to one goroutine.
type injection struct {
	*run
	ctx      context.Context
	random   *rand.Rand
	duration time.Duration
	logger   *slog.Logger
}

// riskLocks implement the exclusions of Risk. They are taken before any process lock.
type riskLocks struct {
	identities sync.RWMutex
	oldDisk    sync.Mutex
}

func (l *riskLocks) acquireLocks(risk Risk) (release func()) {
	switch risk {
	case RiskUnprovenDisk:
		l.identities.RLock()
		return l.identities.RUnlock
	case RiskOldDisk:
		l.oldDisk.Lock()
		l.identities.RLock()
		return func() { l.identities.RUnlock(); l.oldDisk.Unlock() }
	case RiskLostIdentity:
		l.identities.Lock()
		return l.identities.Unlock
	default:
		return func() {}
	}
}

// startPhase starts the steps of phase, and returns when the phase should begin.
func (r *run) startPhase(ctx context.Context, phase workload.Phase) {
	scheduled := r.schedule.Phases[phase]
	if !scheduled.OverlapsEarlierSteps {
		r.steps.Wait()
	}
	var leadTime time.Duration
	for _, step := range scheduled.Steps {
		leadTime = max(leadTime, -step.Offset)
	}
	for index, step := range scheduled.Steps {
		r.steps.Go(func() {
			ctxtime.TrySleep(ctx, leadTime+step.Offset)
			name := fmt.Sprintf("%s/%d/%s", phase, index, step.Kind.Name)
			if err := r.executeStep(ctx, name, step); err != nil && ctx.Err() == nil {
				r.abort(fmt.Errorf("step %s: %w", name, err))
			}
		})
	}
	if erasure := r.schedule.Erasure; erasure != nil && erasure.Phase == phase {
		r.steps.Go(func() { r.eraseOrg(ctx, erasure.Org, leadTime+erasure.Offset) })
	}
	ctxtime.TrySleep(ctx, leadTime)
	r.logger.Info("phase started", "phase", phase)
}

// eraseOrg is no fault, so it excuses nothing.
func (r *run) eraseOrg(ctx context.Context, org history.OrgIndex, delay time.Duration) {
	ctxtime.TrySleep(ctx, delay)
	r.logger.Info("erasure started", "org", org)
	r.countFault("erase_org")
	if err := r.workload.EraseOrg(ctx, org); err != nil && ctx.Err() == nil {
		r.abort(err)
	}
}

func (r *run) executeStep(ctx context.Context, name string, step Step) error {
	defer r.riskLocks.acquireLocks(step.Kind.Risk)()
	if err := ctx.Err(); err != nil {
		return err
	}
	if step.Kind.Risk != RiskNone {
		defer r.workload.BeginFault(name)()
	}
	j := &injection{r, ctx, rand.New(rand.NewPCG(step.Seed, 0)), step.Duration, r.logger.With("step", name)}
	j.logger.Info("step started", "duration", step.Duration)
	defer j.logger.Info("step ended")
	r.countFault(step.Kind.Name)
	if err := step.Kind.Inject(j); err != nil || step.Kind.Risk < RiskUnprovenDisk {
		return err
	}
	return r.waitUntilHealthy(ctx)
}

// holdFault waits for the step's duration.
func (j *injection) holdFault() error {
	ctxtime.TrySleep(j.ctx, j.duration)
	return nil
}

// lockProcesses gives the step the sole right to stop and start targets. A step calls it once.
func (j *injection) lockProcesses(targets ...process) (unlock func()) {
	var locks []*sync.Mutex
	for _, candidate := range j.cluster.GetProcesses() {
		if slices.Contains(targets, candidate) {
			j.processLocks[candidate].Lock()
			locks = append(locks, j.processLocks[candidate])
		}
	}
	return func() {
		for _, lock := range locks {
			lock.Unlock()
		}
	}
}

// applyToAll logs action and calls apply for all targets concurrently.
func (j *injection) applyToAll(action string, apply func(process) error, targets ...process) error {
	j.logger.Info(action, "targets", getNames(targets))
	return applyConcurrently(targets, apply)
}

func applyConcurrently(targets []process, apply func(process) error) error {
	errs := make([]error, len(targets))
	var calls sync.WaitGroup
	for i, target := range targets {
		calls.Go(func() { errs[i] = apply(target) })
	}
	calls.Wait()
	return errors.Join(errs...)
}

func getNames(processes []process) []string {
	names := make([]string, len(processes))
	for i, p := range processes {
		names[i] = p.Name
	}
	return names
}

func (j *injection) drawNode() process { return drawElement(j.random, j.cluster.Nodes) }

func (j *injection) shuffleProcesses(processes []process) []process {
	shuffled := slices.Clone(processes)
	j.random.Shuffle(len(shuffled), func(a, b int) { shuffled[a], shuffled[b] = shuffled[b], shuffled[a] })
	return shuffled
}

// drawNodes returns one node in half of the draws, and otherwise any nonempty subset.
func (j *injection) drawNodes() []process {
	nodes := j.shuffleProcesses(j.cluster.Nodes)
	return nodes[:drawElement(j.random, []int{1, 1 + j.random.IntN(len(nodes))})]
}

// findNodes returns the nodes that have one of addresses.
func (j *injection) findNodes(addresses ...string) []process {
	return slices.DeleteFunc(slices.Clone(j.cluster.Nodes), func(node process) bool { return !slices.Contains(addresses, node.Address) })
}

func excludeProcesses(processes []process, excluded ...process) []process {
	return slices.DeleteFunc(slices.Clone(processes), func(p process) bool { return slices.Contains(excluded, p) })
}

// runInOrder stops at the first error.
func runInOrder(actions ...func() error) error {
	for _, action := range actions {
		if err := action(); err != nil {
			return err
		}
	}
	return nil
}
