//go:build simulator

package simulator

import (
	"net"
	"runtime"

	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/node/replica/generation/builder"
	"github.com/genswitch/genswitch/internal/router"
)

// IsEnabled reports whether this binary was built with the overlay and the tag "simulator".
const IsEnabled = true

type goroutineSet = runtime.SimulatedProcess

var (
	startScheduler, getSchedulerState, getGoroutineSet = runtime.StartSimulation, runtime.GetSimulationState, runtime.GetSimulatedProcess
	newRouterHandler                                   = router.NewSimulatedHandler
)

type faultState = fault.State

var newFaultState = fault.NewState

func installHooks(dial dialFunc, listen listenFunc, getFaults func() *faultState) {
	net.SimulatedDial, net.SimulatedListen = dial, listen
	fault.GetState = getFaults
	builder.SimulateWorkers()
}
