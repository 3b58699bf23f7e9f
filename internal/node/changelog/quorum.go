package changelog

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/genswitch/genswitch/internal/node/changelog/raftgroup"
)

// roundTripMeter estimates how long one node takes to answer a barrier request. It rises faster than it falls, so a node
// that stalls counts as slow between its stalls. It is safe for concurrent use, but may then lose a sample.
type roundTripMeter struct{ estimate atomic.Int64 }

func (m *roundTripMeter) recordSample(sample time.Duration) {
	estimate, window := m.getEstimate(), time.Duration(16)
	if sample > estimate {
		window = 4
	}
	m.estimate.Store(int64(estimate + (sample-estimate)/window))
}

func (m *roundTripMeter) getEstimate() time.Duration { return time.Duration(m.estimate.Load()) }

// roundTripTable has the meters of a host.
type roundTripTable struct {
	// startTime is the origin of pb.RaftBarrierRequest.SendTime.
	startTime time.Time
	// meters maps a NodeID to its *roundTripMeter.
	meters sync.Map
	// proposalTail is the p99 of the time from a proposal on this host until a quorum has applied it.
	proposalTail tailEstimator
}

func (t *roundTripTable) getMeter(nodeID NodeID) *roundTripMeter {
	meter, _ := t.meters.LoadOrStore(nodeID, &roundTripMeter{})
	return meter.(*roundTripMeter)
}

// measureSilence returns for how long a barrier request to the peer has been unanswered, or 0.
func (p *peerState) measureSilence(now time.Time) time.Duration {
	if p.unansweredTime.IsZero() {
		return 0
	}
	return now.Sub(p.unansweredTime)
}

// quorumSelector chooses the voters that a replica asks for bounds and digests. Safety does not depend on its choice.
type quorumSelector struct {
	group *Group
	// voters is the buffer of the results, which are valid until the next call.
	voters []memberID
	// roundTrip is the estimate of the slowest voter of the last selection.
	roundTrip time.Duration
}

func (s *quorumSelector) listOtherVoters() []memberID {
	s.voters = s.voters[:0]
	for _, voter := range s.group.state.Membership.GetVoters() {
		if memberID(voter) != s.group.memberID {
			s.voters = append(s.voters, memberID(voter))
		}
	}
	return s.voters
}

// selectVoters returns the fastest voters that form a quorum with this replica. A leader prefers those that have acknowledged index.
// If even those are slow, it returns all: the shorter of two stalls is far shorter than either, and a hedge would come too late.
func (s *quorumSelector) selectVoters(index uint64) []memberID {
	g, now, voters := s.group, time.Now(), s.listOtherVoters()
	estimateDelay := func(voter memberID) time.Duration {
		peer := g.getPeer(voter)
		delay := max(peer.roundTrip.getEstimate(), peer.measureSilence(now), g.timing.HedgeInterval)
		if voter == g.leader {
			return delay / 2 // Any other voter may have yet to apply the last entry.
		} else if g.isLeader() && peer.acknowledgedIndex < index {
			return math.MaxInt64
		}
		return delay
	}
	slices.SortFunc(voters, func(a, b memberID) int { return cmp.Compare(estimateDelay(a), estimateDelay(b)) })
	count := 0
	isSelected := func(voter uint64) bool {
		return memberID(voter) == g.memberID || slices.Contains(voters[:count], memberID(voter))
	}
	for s.roundTrip = 0; count < len(voters) && !raftgroup.HasMajority(g.state.Membership, isSelected); count++ {
		s.roundTrip = max(s.roundTrip, g.getPeer(voters[count]).roundTrip.getEstimate())
	}
	if s.roundTrip >= g.timing.SlowDelay {
		return voters
	}
	return voters[:count]
}
