package replica

import (
	"testing"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/changelog"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

// A search pins its view after it has read the state, so records can be applied in between. A replica
// that has only the earlier position would score the new memberships against the old ACLs.
func TestPositionOfAnswerCoversItsPrincipals(t *testing.T) {
	n := openSplitNode(t, t.TempDir())
	// A read with a MinTimestamp does not use the group.
	n.config.GetGroup = func(changelog.GroupID) *changelog.Group { return &changelog.Group{} }
	home := n.loadParent(1)
	read := &pb.PartitionRead{PartitionId: uint32(home.id), MinTimestamp: 1}
	request := &pb.SearchRequest{Org: splitOrg, User: "u", Query: "ticket", StatisticsOnly: true}
	earlier := home.state.Load()
	n.applyRecord(home, &pb.Record{Operations: []*pb.Operation{storetest.NewMembership(splitOrg, "staff", "user:u", 1, true)}})
	later := home.state.Load()

	for _, current := range []*state{earlier, later} {
		home.state.Store(current)
		answer, err := n.searchPartition(t.Context(), read, request)
		if storetest.Check(t, err); len(answer.Response.Principals.Names) != 3 || answer.Timestamp != uint64(later.clock) {
			t.Errorf("answer from position %d = %v, expected the group staff and position %d", current.clock, answer, later.clock)
		}
	}
}
