//go:build faults

package fault

import (
	"errors"
	"io/fs"
	"os"
	"slices"
	"sync/atomic"
	"time"
)

// loadedPlan is an immutable plan in effect.
type loadedPlan struct {
	planFile
	replaced chan struct{} // closed when another plan takes effect
}

var currentPlan atomic.Pointer[loadedPlan]

func init() {
	currentPlan.Store(&loadedPlan{replaced: make(chan struct{})})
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
	if err == nil && file.ID != currentPlan.Load().ID {
		setPlan(file)
		err = replaceFile(path+acknowledgeSuffix, []byte(file.ID))
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		panic(err)
	}
}

func setPlan(file planFile) {
	close(currentPlan.Swap(&loadedPlan{planFile: file, replaced: make(chan struct{})}).replaced)
}

func getPlan() *Plan { return &currentPlan.Load().Plan }

// IsEnabled reports whether this binary was built with the tag "faults".
const IsEnabled = true

// IsInjected reports whether bug is active in this process.
func IsInjected(bug Bug) bool { return slices.Contains(getPlan().Bugs, bug) }

// GetWallTime returns the wall clock from which log timestamps derive.
func GetWallTime() time.Time { return time.Now().Add(getPlan().ClockOffset) }
