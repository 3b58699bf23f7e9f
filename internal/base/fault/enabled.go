//go:build faults

package fault

import (
	"errors"
	"io/fs"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// loadedPlan is an immutable plan in effect.
type loadedPlan struct {
	planFile
	replaced chan struct{} // closed when another plan takes effect
}

// State holds the faults of one process.
type State struct {
	plan atomic.Pointer[loadedPlan]
	// writeBuffers maps a fileID to its *writeBuffer.
	writeBuffers sync.Map
	diskSpace    diskMeasurement
}

// NewState returns the state of a healthy process.
func NewState() *State {
	s := &State{}
	s.plan.Store(&loadedPlan{replaced: make(chan struct{})})
	return s
}

var ownState = NewState()

// GetState returns the state of the calling goroutine's process. The simulator, which has several, replaces it.
var GetState = func() *State { return ownState }

// SetPlan puts plan into effect.
func (s *State) SetPlan(plan Plan) { s.loadPlanFile(planFile{Plan: plan}) }

func (s *State) loadPlanFile(file planFile) {
	close(s.plan.Swap(&loadedPlan{planFile: file, replaced: make(chan struct{})}).replaced)
}

func init() {
	path := os.Getenv(PlanFileVariable)
	if path == "" {
		return
	}
	reloadPlan(path)
	go func() {
		for range time.Tick(pollInterval) {
			reloadPlan(path)
		}
	}()
}

// reloadPlan puts the file at path into effect and acknowledges it. A missing file changes
// nothing. Any other failure panics, because a test must not run without the faults that it set.
func reloadPlan(path string) {
	file, err := readPlanFile(path)
	if err == nil && file.ID != GetState().plan.Load().ID {
		setPlan(file)
		err = replaceFile(path+acknowledgeSuffix, []byte(file.ID))
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		panic(err)
	}
}

func setPlan(file planFile) { GetState().loadPlanFile(file) }

func getPlan() *Plan { return &GetState().plan.Load().Plan }

// IsEnabled reports whether this binary was built with the tag "faults".
const IsEnabled = true

// IsInjected reports whether bug is active in this process.
func IsInjected(bug Bug) bool { return slices.Contains(getPlan().Bugs, bug) }

// GetWallTime returns the wall clock from which log timestamps derive.
func GetWallTime() time.Time { return time.Now().Add(getPlan().ClockOffset) }
