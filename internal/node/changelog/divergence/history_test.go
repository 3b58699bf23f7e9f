package divergence

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/changelog/raftgroup"
)

// extendLog appends the terms of entryCount entries, with random elections and proofs.
func extendLog(random *rand.Rand, terms []uint64, entryCount int, startsWithProof bool) []uint64 {
	terms = slices.Clone(terms)
	for i := range entryCount {
		term := terms[len(terms)-1] + uint64(random.IntN(6)/4)
		if i == 0 && startsWithProof || random.IntN(4) == 0 {
			term += MinTermJump + random.Uint64N(1<<TermJumpBits)
		}
		terms = append(terms, term)
	}
	return terms
}

// describeLog returns the History of a replica that has committed terms, whose first element is that of index 0.
func describeLog(terms []uint64) History {
	membership := &pb.RaftMembership{}
	for index := 1; index < len(terms); index++ {
		if terms[index]-terms[index-1] >= MinTermJump {
			jump := &pb.RaftTermJump{Index: uint64(index), Term: terms[index], PreviousTerm: terms[index-1]}
			membership.TermJumps = raftgroup.MergeTermJumps(membership.TermJumps, []*pb.RaftTermJump{jump})
		}
	}
	return NewHistory(raftgroup.EntryID{Term: terms[len(terms)-1], Index: uint64(len(terms) - 1)}, membership)
}

func TestHistoriesConflictExactlyIfNeitherIsPrefixOfOther(t *testing.T) {
	for seed := range uint64(5000) {
		random := rand.New(rand.NewPCG(seed, 0))
		common := extendLog(random, []uint64{1}, 1+random.IntN(20), false)
		original, restored := extendLog(random, common, 1+random.IntN(20), false), extendLog(random, common, 1+random.IntN(80), true)
		require.True(t, describeLog(original).ConflictsWith(describeLog(restored)), "seed %d", seed)
		require.False(t, describeLog(original).IsRestoredFrom(describeLog(restored)), "seed %d", seed)
		continuesWithoutProof := original[len(common)]-common[len(common)-1] < MinTermJump
		require.Equal(t, continuesWithoutProof, describeLog(restored).IsRestoredFrom(describeLog(original)), "seed %d", seed)
		for _, log := range [][]uint64{original, restored} {
			require.False(t, describeLog(log).ConflictsWith(describeLog(log[:1+random.IntN(len(log))])), "seed %d", seed)
		}
	}
}

func TestMembershipIsEvidenceOnlyWithItsTerm(t *testing.T) {
	lagging := History{Commit: raftgroup.EntryID{Term: 5, Index: 90}}
	for term, expected := range map[uint64]bool{0: false, 4: true, 5: false} {
		require.Equal(t, expected, lagging.ConflictsWith(History{Membership: &pb.RaftMembership{Term: term, Index: 100}}), "term %d", term)
	}
}
