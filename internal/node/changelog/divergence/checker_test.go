package divergence

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/changelog/raftgroup"
	"github.com/genswitch/genswitch/internal/node/changelog/timing"
)

// No clock chooses the indexes, so one that was ahead cannot stop the comparisons.
func TestReplicaThatStaysFarBehindIsCompared(t *testing.T) {
	var behind digestHistory
	var comparison digestComparison
	const lag, firstDifference = 10 * retainedDigestCount, 5000
	for index := uint64(1); index < firstDifference+3*lag; index++ {
		comparison.addPending(&pb.RaftDigest{AppliedIndex: index + lag, Digest: index + lag})
		behind.addDigest(index, index+min(index/firstDifference, 1))
		comparison.comparePending(&behind)
		require.False(t, comparison.isDifferent && index < firstDifference)
	}
	require.True(t, comparison.isDifferent)
}

const appliedIndex, equalDigest, otherDigest = 10, 7, 8

type peerDigests = map[raftgroup.MemberID]*pb.RaftDigest

func newChecker(peers peerDigests) *Checker {
	checker := &Checker{Timing: timing.NewDefault()}
	checker.ResetDigests(appliedIndex-1, equalDigest)
	checker.AddDigests(1, func(int) uint64 { return equalDigest })
	for peer, digest := range peers {
		checker.ReceiveDigest(peer, digest.CloneVT())
	}
	return checker
}

func TestVerdictAndConfirmationFollowFromDigestsOfVoters(t *testing.T) {
	three, five := &pb.RaftMembership{Voters: []uint64{1, 2, 3}, Learners: []uint64{4}}, &pb.RaftMembership{Voters: []uint64{1, 2, 3, 4, 5}}
	joint := &pb.RaftMembership{Voters: []uint64{1, 2, 3, 4}, AddedVoters: []uint64{4}, RemovedVoters: []uint64{3}}
	asLearner := &pb.RaftMembership{Voters: []uint64{2, 3, 4}, Learners: []uint64{1}}
	equal, different := &pb.RaftDigest{AppliedIndex: appliedIndex, Digest: equalDigest}, &pb.RaftDigest{AppliedIndex: appliedIndex, Digest: otherDigest}
	behind := &pb.RaftDigest{AppliedIndex: appliedIndex - 1, Digest: equalDigest}
	confirmed := &pb.RaftDigest{AppliedIndex: appliedIndex, Digest: equalDigest, ConfirmedIndex: appliedIndex}
	awaiting := &pb.RaftDigest{AppliedIndex: appliedIndex, Digest: equalDigest, AwaitedMembers: []uint64{1, 3}}
	confirmedOther := &pb.RaftDigest{AppliedIndex: appliedIndex, Digest: otherDigest, ConfirmedIndex: appliedIndex}
	for name, test := range map[string]struct {
		membership               *pb.RaftMembership
		peers                    peerDigests
		wasDiverged, isConfirmed bool
		verdict                  Verdict
	}{
		"sole voter":                  {membership: &pb.RaftMembership{Voters: []uint64{1}}, isConfirmed: true},
		"no reply":                    {membership: three},
		"one equal voter":             {membership: three, peers: peerDigests{2: equal}, isConfirmed: true},
		"lagging voters":              {membership: three, peers: peerDigests{2: behind, 3: behind}},
		"an equal learner":            {membership: three, peers: peerDigests{4: equal}},
		"two of five":                 {membership: five, peers: peerDigests{2: equal}},
		"three of five":               {membership: five, peers: peerDigests{2: equal, 5: equal}, isConfirmed: true},
		"one half of a joint quorum":  {membership: joint, peers: peerDigests{4: equal}},
		"both halves":                 {membership: joint, peers: peerDigests{2: equal}, isConfirmed: true},
		"learner and one voter":       {membership: asLearner, peers: peerDigests{2: equal}},
		"learner and confirmed voter": {membership: asLearner, peers: peerDigests{2: confirmed}, isConfirmed: true},
		"a tie":                       {membership: three, peers: peerDigests{2: confirmedOther}, verdict: Verdict{IsDiverged: true}},
		"a tie that is won":           {membership: three, peers: peerDigests{2: different, 3: equal}, wasDiverged: true, isConfirmed: true},
		"a tie that is lost":          {membership: three, peers: peerDigests{2: different, 3: different}, verdict: Verdict{IsDiverged: true, IsOutvoted: true}},
		"an awaited voter lags":       {membership: three, peers: peerDigests{2: awaiting, 3: behind}},
		"an awaited voter differs":    {membership: five, peers: peerDigests{2: awaiting, 3: different, 4: equal}},
		"an awaited voter is equal":   {membership: three, peers: peerDigests{2: awaiting, 3: equal}, isConfirmed: true},
		"a quorum awaits nobody":      {membership: five, peers: peerDigests{2: awaiting, 4: equal, 5: equal}, isConfirmed: true},
		"a restart":                   {membership: three, wasDiverged: true, verdict: Verdict{IsDiverged: true}},
	} {
		checker := newChecker(test.peers)
		for _, tick := range []int64{0, 1000} {
			status := Status{MemberID: 1, Membership: test.membership, Tick: tick, IsDiverged: test.wasDiverged}
			require.Equal(t, test.verdict, checker.Evaluate(status), name)
			checker.AdoptConfirmations(status)
			require.Equal(t, test.isConfirmed, checker.ConfirmIndex(status, appliedIndex), name)
		}
	}
}

func TestSnapshotWaitsForThirdVoterOnlyUntilTimeout(t *testing.T) {
	checker := newChecker(peerDigests{2: {AppliedIndex: appliedIndex, Digest: equalDigest}})
	status := Status{MemberID: 1, Membership: &pb.RaftMembership{Voters: []uint64{1, 2, 3}}}
	require.True(t, checker.AllowsSnapshot(status, appliedIndex, 3))
	require.False(t, checker.AllowsSnapshot(status, appliedIndex, 2))
	status.Tick = checker.Timing.ElectionTicks
	require.True(t, checker.AllowsSnapshot(status, appliedIndex, 2))
}
