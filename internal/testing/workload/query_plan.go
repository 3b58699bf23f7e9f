package workload

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/testing/history"
)

// A generator whose host takes its cores would add its own stalls to the latency of its queries. So the others send those while it is late.
const (
	// latenessHalfLife is that of the mean time by which a generator's arrivals are late.
	latenessHalfLife = 250 * time.Millisecond
	// A generator is relieved above minRelievedLateness and latenessFactor times the median generator's, for at least minReliefDuration.
	minRelievedLateness = 3 * time.Millisecond
	latenessFactor      = 3
	minReliefDuration   = 5 * time.Second
	// At most one of generatorsPerRelief, rounded up, is relieved, which bounds the load of the others.
	generatorsPerRelief = 3
	// planRetention exceeds the time by which arrivals can be late.
	planRetention = notifyTimeout
)

// QueryPlan has, for each generator, whether the others send its scheduled queries. It is immutable, and nil relieves none.
type QueryPlan []bool

func (p QueryPlan) isRelieved(shardIndex int) bool { return p != nil && p[shardIndex] }

// planner is the leader's view of the generators.
type planner struct {
	mutex      sync.Mutex
	latenesses []time.Duration
	// reliefEnds has the time until which each generator stays relieved.
	reliefEnds []history.Time
	plan       QueryPlan
}

func newPlanner(generatorCount int) *planner {
	return &planner{latenesses: make([]time.Duration, generatorCount), reliefEnds: make([]history.Time, generatorCount)}
}

// updatePlan records a generator's lateness, and returns the plan from now on.
func (p *planner) updatePlan(shardIndex int, lateness time.Duration, now history.Time) QueryPlan {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.latenesses[shardIndex] = lateness
	sorted := slices.Sorted(slices.Values(p.latenesses))
	if lateness > max(minRelievedLateness, latenessFactor*sorted[(len(sorted)-1)/2]) {
		p.reliefEnds[shardIndex] = max(p.reliefEnds[shardIndex], now+minReliefDuration)
	}
	var late []int
	for index, end := range p.reliefEnds {
		if end > now {
			late = append(late, index)
		}
	}
	slices.SortFunc(late, func(a, b int) int { return cmp.Compare(p.latenesses[b], p.latenesses[a]) })
	plan := make(QueryPlan, len(p.latenesses))
	for _, index := range late[:min(len(late), (len(plan)+generatorsPerRelief-1)/generatorsPerRelief)] {
		plan[index] = true
	}
	if !slices.Equal(plan, p.plan) {
		p.plan = plan
	}
	return p.plan
}

// planLog is a generator's lateness, and the plans that it has had.
type planLog struct {
	mutex sync.Mutex
	// lateness is the mean until latenessTime.
	lateness     time.Duration
	latenessTime history.Time
	entries      []planEntry
}

type planEntry struct {
	start history.Time
	plan  QueryPlan
}

// addArrival weights each arrival by the time since the one before, so that a stall counts for its whole length.
func (l *planLog) addArrival(scheduled, now history.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	elapsed := now - l.latenessTime
	l.lateness += time.Duration(float64(now-scheduled-l.lateness) * float64(elapsed) / float64(elapsed+latenessHalfLife))
	l.latenessTime = now
}

// getLateness is 0 without traffic.
func (l *planLog) getLateness(now history.Time) time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if now-l.latenessTime > minReliefDuration {
		return 0
	}
	return l.lateness
}

func (l *planLog) setPlan(plan QueryPlan, now history.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.entries) == 0 || !slices.Equal(plan, l.entries[len(l.entries)-1].plan) {
		l.entries = append(l.entries, planEntry{now, plan})
	}
	for len(l.entries) > 1 && now-l.entries[1].start > planRetention {
		l.entries = l.entries[1:]
	}
}

// findPlan returns the plan at a scheduled time. A late generator must still send what was due before its relief, since no other has.
func (l *planLog) findPlan(scheduled history.Time) QueryPlan {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, entry := range slices.Backward(l.entries) {
		if entry.start <= scheduled {
			return entry.plan
		}
	}
	return nil
}

// scheduleAdoptedQueries sends this generator's part of the queries of the relieved ones, whose total rate is queriesPerSecond, until ctx ends.
func (r *trafficRun) scheduleAdoptedQueries(ctx context.Context, queriesPerSecond float64, random *rand.Rand) {
	shards := make([]shardOrgs, r.events.shardCount)
	for index := range shards {
		shards[index] = selectOrgs(r.events.orgs, Shard{index, len(shards)})
	}
	for scheduled := r.recorder.GetTime(); ctx.Err() == nil; {
		plan := r.plans.findPlan(scheduled)
		var relieved []*shardOrgs
		var share float64
		for index := range shards {
			if plan.isRelieved(index) {
				relieved, share = append(relieved, &shards[index]), share+shards[index].queryShare
			}
		}
		// The process has no memory, so it can start again when the plan may have changed.
		gap := sharedSearchInterval
		if share > 0 && !plan.isRelieved(r.events.shardIndex) {
			gap = min(gap, time.Duration(random.ExpFloat64()*float64(len(shards)-len(relieved))/(share*queriesPerSecond)*float64(time.Second)))
		}
		if scheduled += gap; ctxtime.Sleep(ctx, scheduled-r.recorder.GetTime()) != nil || gap == sharedSearchInterval {
			continue
		}
		for draw := random.Float64() * share; len(relieved) > 1 && draw > relieved[0].queryShare; relieved = relieved[1:] {
			draw -= relieved[0].queryShare
		}
		r.startQuery(deriveRandom(random), relieved[0].queryTargets.drawOrg(random), scheduled)
	}
}
