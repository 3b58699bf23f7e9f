package localcluster

import (
	"context"
	"fmt"
	"time"

	"github.com/genswitch/genswitch/internal/base/fault"
)

const faultLoadTimeout, executionPollInterval = 30 * time.Second, 10 * time.Millisecond

// SetFaults replaces the process's fault plan, which persists across restarts. It returns once the
// plan is in effect, except that a stopped or paused process loads it when it next runs.
func (p *Process) SetFaults(plan fault.Plan) error {
	if p.FaultPath == "" {
		return fmt.Errorf("set the faults of %s: Config.EnableFaults is not set", p.Name)
	}
	plan.DiskDirectory = p.DataDirectory
	if err := fault.WritePlan(p.FaultPath, plan); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), faultLoadTimeout)
	defer cancel()
	loaded := make(chan error, 1)
	go func() { loaded <- fault.WaitUntilLoaded(ctx, p.FaultPath) }()
	for p.isExecuting() {
		select {
		case <-time.After(executionPollInterval):
		case err := <-loaded:
			if err != nil {
				return fmt.Errorf("%s did not load its fault plan (the binary needs the build tag \"faults\"): %w", p.Name, err)
			}
			return nil
		}
	}
	return nil
}

func (p *Process) isExecuting() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.run != nil && !p.run.paused
}
