package changelog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
)

func TestOnlyMembershipThatMajorityLacksIsSuperseded(t *testing.T) {
	type report = pb.RaftReplicaReport
	for name, change := range map[string]func(added, leader, follower *report){
		"lost history":           func(_, _, _ *report) {},
		"no leader":              func(_, leader, _ *report) { leader.IsEstablishedLeader = false },
		"deposed leader":         func(_, _, follower *report) { follower.Membership.Index = 9 },
		"commit not yet known":   func(_, _, follower *report) { follower.ProposedMembers = []uint64{4} },
		"unproven follower":      func(_, _, follower *report) { follower.IsProven = false },
		"removed member":         func(added, _, _ *report) { added.Membership.Index = 4 },
		"voter that may be used": func(added, _, _ *report) { added.MemberId = 3 },
	} {
		leader := &report{MemberId: 1, IsProven: true, IsEstablishedLeader: true, Membership: &pb.RaftMembership{Index: 5, Voters: []uint64{1, 2, 3}}}
		follower := &report{MemberId: 2, IsProven: true, Membership: leader.Membership.CloneVT()}
		added := &report{MemberId: 4, IsProven: true, Membership: &pb.RaftMembership{Index: 9, Voters: []uint64{1, 2, 4}}}
		change(added, leader, follower)
		require.Equal(t, name == "lost history", FindSupersedingMembership(added, []*report{leader, follower, added}) != nil, name)
	}
}
