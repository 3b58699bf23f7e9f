package replica

import (
	"testing"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

// A search pins its view after it has read the state, so records can be applied in between. A replica
// that has only the earlier position would score the new memberships against the old ACLs.
func TestPositionOfAnswerCoversItsPrincipals(t *testing.T) {
	n := openSplitNode(t, t.TempDir())
	home := n.loadParent(1)
	earlier := home.state.Load()
	n.applyRecord(home, &pb.Record{Operations: []*pb.Operation{storetest.NewMembership(splitOrg, "staff", "user:u", 1, true)}})
	later := home.state.Load()

	for _, current := range []*state{earlier, later} {
		home.state.Store(current)
		if answer := n.collectParentStatistics(); len(answer.Principals.Names) != 3 || answer.Timestamp != uint64(later.clock) {
			t.Errorf("answer from position %d = %v, expected the group staff and position %d", current.clock, answer, later.clock)
		}
	}
}
