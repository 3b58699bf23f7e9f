package dispatch

import (
	"time"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
)

// maxTracedAttempts bounds the profile of a search that retries until its timeout.
const maxTracedAttempts = 128

// Trace records the reads of one search, which must not overlap. The zero value is empty.
type Trace struct {
	rounds       []*RoundTrace
	attemptCount int
}

// RoundTrace records one CallReplicas. A nil RoundTrace records nothing.
type RoundTrace struct {
	trace    *Trace
	name     string
	endTime  time.Time
	targets  []Target
	attempts []tracedAttempt
}

type tracedAttempt struct {
	assignment
	// endTime is zero if the round ended first.
	startTime, endTime time.Time
	err                *apierror.Error
	timings            *pb.CallTimings
}

// AddRound returns the argument for the next CallReplicas, or nil if t is nil.
func (t *Trace) AddRound(name string) *RoundTrace {
	if t == nil {
		return nil
	}
	round := &RoundTrace{trace: t, name: name}
	t.rounds = append(t.rounds, round)
	return round
}

// recordStart returns the attemptIndex for recordResult, which is -1 if the attempt is not recorded.
func (r *RoundTrace) recordStart(assigned assignment, now time.Time) (attemptIndex int) {
	if r == nil {
		return -1
	}
	if r.trace.attemptCount++; r.trace.attemptCount > maxTracedAttempts {
		return -1
	}
	r.attempts = append(r.attempts, tracedAttempt{assignment: assigned, startTime: now})
	return len(r.attempts) - 1
}

func (r *RoundTrace) recordResult(attemptIndex int, timings *pb.CallTimings, err *apierror.Error) {
	if attemptIndex >= 0 {
		attempt := &r.attempts[attemptIndex]
		attempt.endTime, attempt.timings, attempt.err = time.Now(), timings, err
	}
}

func (r *RoundTrace) recordEnd(targets []Target) {
	if r != nil {
		r.endTime, r.targets = time.Now(), targets
	}
}

// ConvertToMilliseconds returns duration in the unit of api.SearchProfile, with three decimal places.
func ConvertToMilliseconds[Nanoseconds ~int64](duration Nanoseconds) float64 {
	return float64(time.Duration(duration).Microseconds()) / 1000
}

// BuildProfile returns the profile of a search that began at startTime and ends now, without the router's first steps.
// current names the voters, and may be nil only if no node has answered.
func (t *Trace) BuildProfile(startTime time.Time, current *clustermap.Map) *api.SearchProfile {
	profile := &api.SearchProfile{TotalMS: ConvertToMilliseconds(time.Since(startTime)), OmittedCallCount: max(0, t.attemptCount-maxTracedAttempts)}
	for _, round := range t.rounds {
		if len(round.attempts) == 0 {
			continue
		}
		calls := make([]api.CallProfile, len(round.attempts))
		for i, attempt := range round.attempts {
			calls[i] = round.buildCallProfile(attempt, current)
			calls[i].StartMS = ConvertToMilliseconds(attempt.startTime.Sub(startTime))
		}
		profile.Rounds = append(profile.Rounds, api.RoundProfile{
			Name: round.name, StartMS: calls[0].StartMS, DurationMS: ConvertToMilliseconds(round.endTime.Sub(round.attempts[0].startTime)), Calls: calls,
		})
	}
	return profile
}

func (r *RoundTrace) buildCallProfile(attempt tracedAttempt, current *clustermap.Map) api.CallProfile {
	call := api.CallProfile{Node: attempt.node.Address, IsHedge: attempt.isHedge, Outcome: api.CallAnswered}
	if attempt.endTime.IsZero() {
		call.Outcome, attempt.endTime = api.CallCanceled, r.endTime
	} else if attempt.err != nil {
		call.Outcome, call.Error = api.CallFailed, string(attempt.err.Code)
	}
	duration := attempt.endTime.Sub(attempt.startTime)
	call.DurationMS = ConvertToMilliseconds(duration)
	if timings := attempt.timings; timings != nil {
		transit, outside := measureTransit(duration, timings), time.Duration(timings.RefusedDuration+timings.WitnessWait)
		request := min(max(0, time.Unix(0, timings.StartTime-timings.RefusedDuration).Sub(attempt.startTime)), transit)
		call.RequestMS, call.NodeMS, call.ReplyMS = ConvertToMilliseconds(request), ConvertToMilliseconds(duration-transit-outside), ConvertToMilliseconds(transit-request)
		call.WitnessCallCount, call.WitnessMS, call.RefusedMS = int(timings.WitnessCallCount), ConvertToMilliseconds(timings.WitnessWait), ConvertToMilliseconds(timings.RefusedDuration)
	}
	call.Partitions = make([]api.PartitionProfile, len(attempt.indexes))
	for i, index := range attempt.indexes {
		if reported := attempt.timings.GetPartitions(); i < len(reported) {
			call.Partitions[i] = buildPartitionProfile(reported[i], current)
		}
		call.Partitions[i].ID = uint32(r.targets[index].PartitionID)
	}
	return call
}

func buildPartitionProfile(timings *pb.PartitionTimings, current *clustermap.Map) api.PartitionProfile {
	voter, _ := current.FindNode(clustermap.NodeID(timings.VoterNodeId))
	return api.PartitionProfile{
		BarrierMS: ConvertToMilliseconds(timings.Barrier), Voter: voter.Address, IndexMS: ConvertToMilliseconds(timings.Index),
		QueueMS: ConvertToMilliseconds(timings.Queue), RunMS: ConvertToMilliseconds(timings.Run), ConfirmationMS: ConvertToMilliseconds(timings.Confirmation),
	}
}
