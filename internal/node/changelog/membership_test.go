package changelog

import (
	"slices"
	"testing"

	"github.com/genswitch/genswitch/internal/node/changelog/raftgroup"
)

func TestStatusDistinguishesForgottenVoterFromItsReplacement(t *testing.T) {
	first, second, forgotten, replacement := raftgroup.NewMemberID(1, 0), raftgroup.NewMemberID(2, 0), raftgroup.NewMemberID(3, 0), raftgroup.NewMemberID(3, 7)
	voters := []uint64{uint64(first), uint64(second), uint64(forgotten)}
	if nodes := listVoterNodes(voters, replacement); !slices.Equal(nodes, []NodeID{1, 2}) {
		t.Errorf("the replacement reports voters %v as a learner, expected [1 2]", nodes)
	}
	for _, local := range []memberID{first, replacement} {
		if nodes := listVoterNodes(append(voters, uint64(replacement)), local); !slices.Equal(nodes, []NodeID{1, 2, 3, 3}) {
			t.Errorf("member %x reports voters %v after the promotion, expected [1 2 3 3]", local, nodes)
		}
	}
}
