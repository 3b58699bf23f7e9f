package freshness

import "github.com/genswitch/genswitch/internal/base/witness"

// Incarnation tells the copies of one data directory apart: a counter in the high 32 bits, and random
// low bits. A start that the high-water mark does not vouch for takes a new one and proves every
// replica. A voter stores it before it answers the proof, and from then on refuses earlier ones.
type Incarnation uint64

// GetCounter returns the number of incarnations up to i.
func (i Incarnation) GetCounter() uint64 { return uint64(i) >> 32 }

// GetSuccessor returns the next incarnation that has randomBits.
func (i Incarnation) GetSuccessor(randomBits uint32) Incarnation {
	return Incarnation((i.GetCounter()+1)<<32 | uint64(randomBits))
}

// IsFencedBy is true in both directions for two copies that drew successors of the same incarnation.
func (i Incarnation) IsFencedBy(other Incarnation) bool {
	return witness.IsFenced(uint64(i), uint64(other))
}

// LogFreshness is what a node knows about its write-ahead log at a start.
type LogFreshness int

const (
	// LogCurrent means that the log holds all that the node has ever acknowledged.
	LogCurrent LogFreshness = iota
	// LogUnverified follows a reboot or a move to another machine.
	LogUnverified
	// LogStale means that a later state of this log has existed.
	LogStale
)

// Evidence is what a starting node finds in its log and in its high-water mark.
type Evidence struct {
	// Own is the log's incarnation, Marked the mark's, and Reported the latest that a peer has named for this node.
	Own, Marked, Reported Incarnation
	HasMark               bool
	// HasMarkedPosition means that the log contains the position in the mark.
	HasMarkedPosition bool
}

// ClassifyLog also returns the latest incarnation of which there is evidence.
func (e Evidence) ClassifyLog() (LogFreshness, Incarnation) {
	latest := max(e.Own, e.Marked, e.Reported)
	switch {
	case e.Own.IsFencedBy(e.Marked) || e.Own.IsFencedBy(e.Reported):
		return LogStale, latest
	case !e.HasMark || e.Marked != e.Own:
		return LogUnverified, latest
	case !e.HasMarkedPosition:
		return LogStale, latest
	}
	return LogCurrent, latest
}
