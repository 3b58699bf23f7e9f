// Package tail finds, from search profiles, the stages and machines for which the slowest queries waited.
package tail

import (
	"cmp"
	"slices"

	"github.com/genswitch/genswitch/api"
)

// Stage is a part of a query's latency. docs/development/bench.md defines each.
type Stage string

// The values of Stage, in the order of a query.
const (
	StageGenerator    Stage = "load_generator"
	StageHTTP         Stage = "http"
	StageRouterQueue  Stage = "router_queue"
	StageRouter       Stage = "router"
	StageEarlierCall  Stage = "earlier_call"
	StageRequest      Stage = "request"
	StageBarrier      Stage = "barrier"
	StageWitness      Stage = "witness"
	StageRefusal      Stage = "refusal"
	StageIndex        Stage = "index"
	StageNodeQueue    Stage = "node_queue"
	StageRun          Stage = "run"
	StageConfirmation Stage = "confirmation"
	StageReply        Stage = "reply"
)

// Query is one answered search. Times are in milliseconds.
type Query struct {
	// LatencyMS counts from the scheduled time, and AttemptMS from the sending of the attempt that was answered.
	LatencyMS, AttemptMS float64
	RouterAddress        string
	Profile              *api.SearchProfile
	IsOfLargestOrg       bool
}

// wait is a stage and the process that it is charged to. The address of the load generator is empty.
type wait struct {
	stage   Stage
	address string
}

// criticalPath has the milliseconds of the waits that determined a query's latency. They add up to it.
type criticalPath map[wait]float64

func findCriticalPath(query Query) criticalPath {
	profile, router := query.Profile, query.RouterAddress
	path := criticalPath{
		{StageGenerator, ""}: query.LatencyMS - query.AttemptMS, {StageHTTP, router}: query.AttemptMS - profile.TotalMS + profile.UploadMS,
		{StageRouterQueue, router}: profile.QueueMS, {StageRouter, router}: profile.TotalMS - profile.QueueMS - profile.UploadMS,
	}
	for _, round := range profile.Rounds {
		path[wait{StageRouter, router}] -= path.addRound(round, router)
	}
	return path
}

// addRound adds the call that was answered last and the calls that it replaced, and returns their milliseconds.
func (p criticalPath) addRound(round api.RoundProfile, router string) float64 {
	lastIndex, endMS := -1, round.StartMS
	for i, call := range round.Calls {
		if call.Outcome == api.CallAnswered && call.StartMS+call.DurationMS >= endMS {
			lastIndex, endMS = i, call.StartMS+call.DurationMS
		}
	}
	if lastIndex < 0 {
		return 0
	}
	next := round.Calls[lastIndex]
	p.addCall(next, router)
	for _, call := range slices.Backward(round.Calls[:lastIndex]) {
		if slices.ContainsFunc(call.Partitions, func(partition api.PartitionProfile) bool { return partition.ID == next.Partitions[0].ID }) {
			p[wait{StageEarlierCall, call.Node}] += next.StartMS - call.StartMS
			next = call
		}
	}
	return endMS - next.StartMS
}

func (p criticalPath) addCall(call api.CallProfile, router string) {
	longest := slices.MaxFunc(call.Partitions, func(a, b api.PartitionProfile) int { return cmp.Compare(a.BarrierMS, b.BarrierMS) })
	var indexMS, queueMS, confirmationMS float64
	for _, partition := range call.Partitions {
		indexMS, queueMS, confirmationMS = indexMS+partition.IndexMS, queueMS+partition.QueueMS, confirmationMS+partition.ConfirmationMS
	}
	// Partitions can run concurrently, so their times can add up to more than the call's.
	searchMS := call.NodeMS - longest.BarrierMS - indexMS - confirmationMS
	queueMS = min(queueMS, searchMS)
	for stage, milliseconds := range map[Stage]float64{
		StageRequest: call.RequestMS, StageIndex: indexMS, StageNodeQueue: queueMS, StageRun: searchMS - queueMS, StageConfirmation: confirmationMS,
	} {
		p[wait{stage, call.Node}] += milliseconds
	}
	p[wait{StageBarrier, cmp.Or(longest.Voter, call.Node)}] += longest.BarrierMS
	p[wait{StageReply, router}] += call.ReplyMS
	p[wait{StageWitness, router}] += call.WitnessMS
	p[wait{StageRefusal, call.Node}] += call.RefusedMS
}
