// Package balance chooses among equivalent servers, and decides when a request is repeated on another. The Go client uses
// it for routers, and routers use it for replicas. It performs no I/O. journal/server-choice.md has the measurements.
//
// The zero value of each type is ready for use, and safe for concurrent use. Racing updates of an estimate can lose a sample.
package balance

import (
	"math"
	"math/rand/v2"
	"sync/atomic"
	"time"
)

const (
	// A server's slowness is the moving mean of its latencies, each divided by the median of its Class.
	// Requests differ in size, so servers up to normalSlowness count as equal.
	normalSlowness = 2
	sampleWeight   = 1.0 / 16
	// maxAnsweredSlowness bounds the sample of an answered request, which may have been a large one.
	maxAnsweredSlowness = 8
	failedSlowness      = 16
	// skipDecay is the factor for each turn that a slow server misses. It then gets about 1% of its turns, which detect its recovery.
	skipDecay = 1 - 1.0/512

	// parallelRequestCount requests in flight double a server's cost.
	parallelRequestCount = 4
	// costTolerance is the ratio to the lowest cost up to which a server is acceptable.
	costTolerance = 1.5
)

// Server is what a client has measured of one router. All routers get the same requests, so their latencies are comparable too.
type Server struct {
	DelayEstimator
	// RunningCount is the number of the caller's requests in flight.
	RunningCount atomic.Int64
	slownessBits atomic.Uint64
}

func (s *Server) getSlowness() float64 { return max(1, math.Float64frombits(s.slownessBits.Load())) }

func (s *Server) addSample(slowness float64) {
	mean := s.getSlowness()
	s.slownessBits.Store(math.Float64bits(mean + sampleWeight*(slowness-mean)))
}

// RecordAnswer records that the server answered a request of class after latency.
func (s *Server) RecordAnswer(class *Class, latency time.Duration) {
	s.addSample(min(float64(latency)/float64(class.RecordAnswer(latency)), maxAnsweredSlowness))
}

// RecordFailure records that the server refused or failed a request, or that a later attempt on another server overtook it.
func (s *Server) RecordFailure() { s.addSample(failedSlowness) }

// IsSlow reports whether the server's latency raises its cost.
func (s *Server) IsSlow() bool { return s.getSlowness() > normalSlowness }

// EstimateCost returns 1 for an idle server of normal speed and short round trips, and more for any other.
func (s *Server) EstimateCost(now time.Time) float64 {
	slowness := max(1, s.getSlowness()/normalSlowness)
	return max(slowness*slowness, float64(s.EstimateDelay(now))/float64(MinDelay)) * (1 + float64(s.RunningCount.Load())/parallelRequestCount)
}

// Candidate is a server that could take a request.
type Candidate struct {
	Server *Server
	// Cost is the result of EstimateCost plus the caller's penalties. An infinite Cost excludes the candidate, whose Server may then be nil.
	Cost float64
}

// ChooseCandidate returns the first index from startIndex on, wrapping around, whose cost is within costTolerance of the
// lowest. It returns -1 if all are excluded. With the lowest cost alone, all callers would choose the same server.
// It calls sendProbe as DelayEstimator.AdmitProbe requires, for one of the servers that miss their turn.
// In an overload those can be hundreds.
func ChooseCandidate(candidates []Candidate, startIndex int, sendProbe func(index int)) int {
	minCost, now := math.Inf(1), time.Now()
	for _, candidate := range candidates {
		minCost = min(minCost, candidate.Cost)
	}
	if math.IsInf(minCost, 1) {
		return -1
	}
	probedIndex, avoidedCount := 0, 0
	for index := startIndex % len(candidates); ; index = (index + 1) % len(candidates) {
		if candidates[index].Cost <= costTolerance*minCost {
			if avoidedCount > 0 && candidates[probedIndex].Server.AdmitProbe(false) {
				sendProbe(probedIndex)
			}
			return index
		}
		if skipped := candidates[index].Server; skipped != nil && skipped.recordMissedTurn(now) {
			if avoidedCount++; rand.IntN(avoidedCount) == 0 {
				probedIndex = index
			}
		}
	}
}

func (s *Server) recordMissedTurn(now time.Time) (isAvoided bool) {
	if s.IsSlow() {
		s.slownessBits.Store(math.Float64bits(skipDecay * s.getSlowness()))
		return true
	}
	return s.EstimateDelay(now) > MinDelay
}
