package chaos

import (
	"fmt"

	"github.com/genswitch/genswitch/internal/engine/analysis"
)

// runExtraGeneration takes a third generation through its life cycle beside the main job. In half
// of the draws, it drops the generation without waiting for it.
func runExtraGeneration(j *injection) error {
	name := fmt.Sprintf("extra-%08x", j.random.Uint32())
	actions := []func() error{
		func() error { return j.workload.CreateGeneration(j.ctx, name, analysis.BenchmarkSchemeJSON, false) },
	}
	if j.random.IntN(2) == 0 {
		waitUntilReady := func() error {
			_, err := j.workload.WaitUntilReady(j.ctx, name, nil)
			return err
		}
		actions = append(actions,
			waitUntilReady,
			func() error { return j.workload.PauseGeneration(j.ctx, name) },
			j.holdFault,
			func() error { return j.workload.ResumeGeneration(j.ctx, name) },
			waitUntilReady,
			j.holdFault)
	}
	return runInOrder(append(actions, func() error { return j.workload.DropGeneration(j.ctx, name) })...)
}
