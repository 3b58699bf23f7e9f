package runtime

import "unsafe"

// A SimulatedProcess is a set of goroutines in a synctest bubble that share one simulated core. A goroutine belongs to
// the process of the one that started it, or that created its timer.
//
// Only one goroutine of all processes is runnable at a time. When it blocks, the bubble's root goroutine chooses the next one
// from the seed. So neither preemption, the garbage collector nor the duration of a system call changes the order.
type SimulatedProcess struct {
	// StepNanoseconds is the virtual time that the core takes to run a goroutine until it blocks. It must be positive.
	StepNanoseconds int64
	IsPaused        bool
	// OnExit, unless it is nil, replaces os.Exit. The calling goroutine then blocks indefinitely.
	OnExit func(code int)
	// Value belongs to the caller.
	Value any

	isKilled bool
	// idleTime is when the core ends its last step.
	idleTime int64
	// head and tail bound the list of the goroutines that wait for the core.
	head, tail guintptr
}

const (
	// maxOvertakenCount bounds how many waiting goroutines of its process a goroutine overtakes.
	maxOvertakenCount = 8
	// Each of a step's first preemptionInterval locks is preempted with the probability 1/preemptionInterval, and at most one.
	preemptionInterval = 32
	// One in longPreemptionInterval preemptions lasts up to maxPreemptionNanoseconds, as when the kernel takes a thread's core.
	longPreemptionInterval, maxPreemptionNanoseconds = 32, 3_000_000
)

var simulation struct {
	randomState, stepCount uint64
	coreCount              int
	processes              []*SimulatedProcess
	// locksUntilPreemption counts down during a step.
	locksUntilPreemption int
	// chosen is the goroutine that runNextStep passes to ready.
	chosen guintptr
}

// StartSimulation makes the calling goroutine, which must be in a bubble, the first one of first. GOMAXPROCS then returns coreCount.
func StartSimulation(seed uint64, coreCount int, first *SimulatedProcess) {
	if gomaxprocs != 1 || getg().bubble == nil {
		panic("a simulation needs GOMAXPROCS=1 and a synctest bubble")
	}
	simulation.randomState, simulation.coreCount = seed<<32, coreCount
	simulation.processes = append(simulation.processes, first)
	getg().process = first
}

// GetSimulationState returns the number of steps and the state of the random number generator.
func GetSimulationState() (stepCount, randomState uint64) {
	return simulation.stepCount, simulation.randomState
}

// GetSimulatedProcess returns the process of the calling goroutine, or nil.
func GetSimulatedProcess() *SimulatedProcess { return getg().process }

// Start runs main as the first goroutine of p.
func (p *SimulatedProcess) Start(main func()) {
	simulation.processes = append(simulation.processes, p)
	parent := getg().process
	getg().process = p
	go main()
	getg().process = parent
}

// Kill keeps every goroutine of p from running again. The caller must not belong to p.
func (p *SimulatedProcess) Kill() {
	var kept []*SimulatedProcess
	for _, other := range simulation.processes {
		if other != p {
			kept = append(kept, other)
		}
	}
	p.isKilled, simulation.processes = true, kept
}

// drawSimulatedRandom is SplitMix64.
//
//go:nosplit
func drawSimulatedRandom() uint64 {
	simulation.randomState += 0x9e3779b97f4a7c15
	return mixRandomState()
}

//go:nosplit
func usesSimulatedRandom() bool {
	gp := getg()
	return gp == gp.m.curg && (gp.bubble != nil || gp.goid == 1)
}

//go:linkname drawRandom
func drawRandom() uint64 {
	if usesSimulatedRandom() {
		return drawSimulatedRandom()
	}
	return rand()
}

//go:nosplit
func mixRandomState() uint64 {
	z := simulation.randomState + 1 // The result for 0 would be 0, which hash/maphash draws again indefinitely.
	z = (z ^ z>>30) * 0xbf58476d1ce4e5b9
	z = (z ^ z>>27) * 0x94d049bb133111eb
	return z ^ z>>31
}

// isSimulated is false while the garbage collector has taken gp out of its bubble.
//
//go:nosplit
func (gp *g) isSimulated() bool { return gp.process != nil && gp.bubble != nil }

// deferToProcess reports whether it has queued gp, a waiting goroutine that has become runnable.
func deferToProcess(gp *g) bool {
	if !gp.isSimulated() || !gp.waitreason.isIdleInSynctest() || gp == simulation.chosen.ptr() {
		return false
	}
	p := gp.process
	if gp.nextInProcess = 0; p.head == 0 {
		p.head.set(gp)
	} else {
		p.tail.ptr().nextInProcess.set(gp)
	}
	p.tail.set(gp)
	return true
}

func startSimulatedGoroutine(fn *funcval, parent *g, pc uintptr) {
	ready(newproc1(fn, parent, pc, true, waitReasonSleep), 0, true)
}

func yieldStep() {
	gopark(func(gp *g, _ unsafe.Pointer) bool { return deferToProcess(gp) }, nil, waitReasonSleep, traceBlockSleep, 1)
}

// CountLocks adds delta to the number of mutexes that the calling goroutine holds.
func CountLocks(delta int) { getg().heldLockCount += delta }

// PreemptBeforeLock can end the step of a goroutine that holds no mutex. A kill would keep one that all processes share locked.
func PreemptBeforeLock() {
	if gp := getg(); !gp.isSimulated() || gp.heldLockCount != 0 || gp.m.locks != 0 {
		return
	}
	if simulation.locksUntilPreemption--; simulation.locksUntilPreemption != 0 {
		return
	}
	if drawSimulatedRandom()%longPreemptionInterval == 0 {
		timeSleep(1 + int64(drawSimulatedRandom()%maxPreemptionNanoseconds))
	} else {
		yieldStep()
	}
}

func (p *SimulatedProcess) hasWork() bool { return p.head != 0 && !p.IsPaused }

// runNextStep makes one goroutine runnable, if an idle core has any.
func runNextStep(now int64) {
	var chosen *SimulatedProcess
	var candidateCount uint64
	for _, p := range simulation.processes {
		if p.hasWork() && p.idleTime <= now {
			if candidateCount++; drawSimulatedRandom()%candidateCount == 0 {
				chosen = p
			}
		}
	}
	if chosen == nil {
		return
	}
	var previous *g
	gp := chosen.head.ptr()
	// Three in four steps take the first goroutine.
	for count := drawSimulatedRandom() % (4 * maxOvertakenCount); count < maxOvertakenCount && gp.nextInProcess != 0; count++ {
		previous, gp = gp, gp.nextInProcess.ptr()
	}
	if previous == nil {
		chosen.head = gp.nextInProcess
	} else {
		previous.nextInProcess = gp.nextInProcess
	}
	if gp.nextInProcess == 0 {
		chosen.tail.set(previous)
	}
	chosen.idleTime = now + chosen.StepNanoseconds
	simulation.stepCount++
	simulation.locksUntilPreemption = 1 + int(drawSimulatedRandom()%preemptionInterval)
	if debug.scheddetail > 0 {
		println("step", simulation.stepCount, "at", now, "with state", hex(simulation.randomState), "runs", funcname(findfunc(gp.startpc)), "from", funcname(findfunc(gp.gopc)))
	}
	simulation.chosen.set(gp)
	ready(gp, 0, true)
	simulation.chosen = 0
}

// findNextEventTime returns the earlier of timerTime and the time of the next step. 0 stands for none.
func findNextEventTime(now, timerTime int64) int64 {
	next := timerTime
	for _, p := range simulation.processes {
		if stepTime := max(now, p.idleTime); p.hasWork() && (next == 0 || stepTime < next) {
			next = stepTime
		}
	}
	return next
}
