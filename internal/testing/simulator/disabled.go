//go:build !simulator

package simulator

import (
	"net/http"

	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/router"
)

// IsEnabled reports whether this binary was built with the overlay and the tag "simulator".
const IsEnabled = false

// The declarations below let an ordinary build check the types of this package. Run never reaches them.

type goroutineSet struct {
	StepNanoseconds int64
	IsPaused        bool
	OnExit          func(code int)
	Value           any
}

func (*goroutineSet) Start(func()) {}
func (*goroutineSet) Kill()        {}

var (
	startScheduler    func(seed uint64, coreCount int, first *goroutineSet)
	getSchedulerState func() (stepCount, randomState uint64)
	getGoroutineSet   func() *goroutineSet
	newRouterHandler  func(router.Config) (http.Handler, func())
	newFaultState     func() *faultState
)

type faultState struct{}

func (*faultState) SetPlan(fault.Plan) {}

func installHooks(dialFunc, listenFunc, func() *faultState) {}
