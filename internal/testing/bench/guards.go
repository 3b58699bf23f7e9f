package bench

import (
	"cmp"
	"time"

	"github.com/genswitch/genswitch/internal/testing/history"
	"github.com/genswitch/genswitch/internal/testing/workload"
)

const (
	queryLatencyLimit       = workload.QueryLatencyLimit
	queryLatencyTarget      = 25 * time.Millisecond
	revocationLatencyLimit  = time.Second
	revocationLatencyTarget = 25 * time.Millisecond
	// networkQueryLatencyTarget applies to separate machines, real or simulated.
	networkQueryLatencyTarget = 50 * time.Millisecond
)

// Guard is one figure that must stay within its limit for a run to have a rebuild rate.
type Guard struct {
	Name        string  `json:"name"`
	Description string  `json:"description"`
	Unit        string  `json:"unit,omitempty"`
	Value       float64 `json:"value"`
	// Limit is the promise. It is nil for a figure that has only a target.
	Limit  *float64 `json:"limit"`
	Target float64  `json:"target"`
	// SampleCount is the number of observations behind Value. Without any, a limit has not held.
	SampleCount int64 `json:"sample_count"`
	Held        bool  `json:"held"`
}

func convertToMilliseconds(duration time.Duration) float64 { return duration.Seconds() * 1000 }

func newDurationGuard(name, description string, value time.Duration, sampleCount int, limit, target time.Duration) Guard {
	return Guard{Name: name, Description: description, Unit: "ms", Value: convertToMilliseconds(value),
		Limit: new(convertToMilliseconds(limit)), Target: convertToMilliseconds(target), SampleCount: int64(sampleCount)}
}

func (r *Result) evaluateGuards() []Guard {
	var checkCount int64
	for _, rule := range r.Report.Rules {
		checkCount += rule.CheckCount
	}
	guards := []Guard{{Name: "violations", Description: "Violations of any promise",
		Value: float64(r.Report.GetViolationCount()), Limit: new(0.0), SampleCount: checkCount}}
	if r.HasTraffic {
		guards = append(guards, r.buildTrafficGuards()...)
	}
	rollback, rollbackCount := r.Job.Rollback, 1
	if rollback == 0 {
		rollbackCount = 0 // The run ended before it.
	}
	if len(r.Job.RouterWaits) > 1 {
		rollback += r.Job.RouterWaits[1] // The rollback is the second switch.
	}
	guards = append(guards,
		newLoadGuard(r.Load),
		newDurationGuard("replica_wait", "Every replica healthy after the cutover", r.Job.ReplicaWait, 1, replicaTimeout, 0),
		newDurationGuard("rollback", "Rollback", rollback, rollbackCount, 30*time.Second, time.Second))
	return judgeGuards(guards)
}

func newLoadGuard(load LoadFigures) Guard {
	return newDurationGuard("load_revocation_p99", "Revocation p99 during the bulk load", load.Revocations.P99, load.Revocations.Count, revocationLatencyLimit, revocationLatencyTarget)
}

// judgeGuards sets Held in guards, and returns them.
func judgeGuards(guards []Guard) []Guard {
	for i, guard := range guards {
		guards[i].Held = guard.Limit == nil || guard.SampleCount > 0 && guard.Value <= *guard.Limit
	}
	return guards
}

func (r *Result) buildTrafficGuards() []Guard {
	all, warmUp, build := r.Report.Figures, findPhase(r.Report, warmUpPhase), findPhase(r.Report, string(workload.PhaseBuild))
	requestCount := all.RequestCount + int64(r.Load.Revocations.Count)
	degradedCount := all.GetDegradedCount() + int64(r.Load.Revocations.FailedCount)
	latencyTarget := cmp.Or(r.Profile.QueryLatencyTarget, queryLatencyTarget)
	return []Guard{
		newDurationGuard("query_p99", "Query p99, worst 10 s window",
			all.WorstWindowP99, all.Queries.Count, queryLatencyLimit, latencyTarget),
		newDurationGuard("largest_org_query_p99", "The same for the largest organization",
			all.WorstLargestOrgWindowP99, all.LargestOrgQueries.Count, queryLatencyLimit, latencyTarget),
		{Name: "query_p99_ratio", Description: "Worst window's p99 over the p99 with no rebuild", Unit: "x",
			Value: float64(all.WorstWindowP99) / float64(max(warmUp.Queries.P99, 1)), Target: 1.5, SampleCount: int64(warmUp.Queries.Count)},
		newDurationGuard("edit_visibility", "Edit visible after acknowledgement, maximum",
			all.EditVisibility.Max, all.EditVisibility.Count, 5*time.Second, 0),
		newShareGuard("degraded_requests", "Stale, refused or failed requests", degradedCount, requestCount, 0.1, 0.01),
		newRevocationGuard(all, build),
	}
}

// newRevocationGuard takes the worse of the build and the whole run: a short build has few
// samples, and the whole run alone would dilute a slow build.
func newRevocationGuard(all, build history.Figures) Guard {
	return newDurationGuard("revocation_p99", "Revocation p99, worse of the build and the whole run",
		max(all.Revocations.P99, build.Revocations.P99), all.Revocations.Count, revocationLatencyLimit, revocationLatencyTarget)
}

func newShareGuard(name, description string, count, totalCount int64, limitPercent, targetPercent float64) Guard {
	return Guard{Name: name, Description: description, Unit: "%", Value: 100 * float64(count) / float64(max(totalCount, 1)),
		Limit: &limitPercent, Target: targetPercent, SampleCount: totalCount}
}

// newRevocationGuards requires that revocations were acknowledged, and in time.
func newRevocationGuards(name string, probe RevocationFigures, live history.Figures) []Guard {
	return []Guard{
		newDurationGuard(name+"_revocation_p99", name+": revocation p99", max(probe.P99, live.Revocations.P99), probe.Count,
			revocationLatencyLimit, revocationLatencyTarget),
		newShareGuard(name+"_revocation_failures", name+": revocations refused or failed", int64(probe.FailedCount), int64(probe.Count), 0, 0),
	}
}

// newServiceGuards requires that the live traffic of a phase met the promises of normal operation.
func newServiceGuards(name, description string, live history.Figures) []Guard {
	return []Guard{
		newDurationGuard(name+"_query_p99", description+": query p99", live.WorstWindowP99, live.Queries.Count, queryLatencyLimit, queryLatencyTarget),
		newShareGuard(name+"_degraded_requests", description+": stale, refused or failed", live.GetDegradedCount(), live.RequestCount, 0.1, 0.01),
	}
}
