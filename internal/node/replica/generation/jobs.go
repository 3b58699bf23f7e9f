package generation

import "github.com/genswitch/genswitch/internal/base/fault"

// maxUnpersistedBytes bounds the heap segments of a generation when its disk is slow or failing.
const maxUnpersistedBytes = 64 << 20

type jobKind int

const (
	// scanJob belongs to the first round of an organization.
	scanJob jobKind = iota
	// roundJob starts a later round, and runs all of it if it is small.
	roundJob
	// backlogJob is one task of a later round that is large.
	backlogJob
	mergeJob
	jobKindCount
)

type job struct {
	kind jobKind
	run  func()
}

func (g *Generation) submitJob(submitted job) {
	x := g.indexer
	target := [jobKindCount]*pool{scanJob: x.background, roundJob: x.live, backlogJob: x.bulk, mergeJob: x.merges}[submitted.kind]
	target.submitJob(func() {
		if g.admitJob(submitted) {
			defer g.running.Done()
			submitted.run()
		}
	}, g.GetSettings().Ready)
}

// admitJob reports whether a job may run now. Otherwise it parks the job, or discards it after Close.
func (g *Generation) admitJob(admitted job) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.isClosed {
		return false
	}
	if g.isBlockedLocked(admitted.kind) {
		g.parked[admitted.kind] = append(g.parked[admitted.kind], admitted)
		return false
	}
	g.running.Add(1)
	return true
}

func (g *Generation) isBlocked(kind jobKind) bool {
	g.mutex.RLock()
	defer g.mutex.RUnlock()
	return g.isBlockedLocked(kind)
}

func (g *Generation) isBlockedLocked(kind jobKind) bool {
	settings := g.GetSettings()
	switch {
	case settings.Paused, settings.IsActive && kind == roundJob && fault.IsPlanted(fault.StallActiveReplay):
		return true
	case !settings.IsActive && (kind == scanJob && fault.IsPlanted(fault.StallScan) || kind == roundJob && fault.IsPlanted(fault.StallReplay)):
		return true
	case settings.Ready && kind == roundJob:
		return false
	default:
		return g.unpersistedBytes > maxUnpersistedBytes || g.indexer.isDiskFull.Load() && (!settings.Ready || kind == mergeJob)
	}
}

// resumeJobs submits the parked jobs that are no longer blocked.
func (g *Generation) resumeJobs() {
	var resumed []job
	g.mutex.Lock()
	for kind := range jobKindCount {
		if len(g.parked[kind]) > 0 && !g.isBlockedLocked(kind) {
			resumed, g.parked[kind] = append(resumed, g.parked[kind]...), nil
		}
	}
	g.mutex.Unlock()
	for _, parked := range resumed {
		g.submitJob(parked)
	}
}
