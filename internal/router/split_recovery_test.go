package router

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
)

func TestRecoveryDiscardsLearnedSplits(t *testing.T) {
	s := startFixture(t, &fakeNode{}).server
	committed := s.watcher.GetMap()
	parent := committed.Partitions[0]
	s.routing.AddSplits(parent.ID, []*pb.Split{{ChildId: 100, ChildRange: keyspace.Range{First: parent.Range.Last, Last: parent.Range.Last}.Encode()}})
	for recoveryNumber := range uint64(2) {
		next := s.watcher.GetMap().Encoded.CloneVT()
		next.Version, next.Configuration.RecoveryNumber = next.Version+1, recoveryNumber
		require.NoError(t, s.watcher.OfferMap(next))
		require.Equal(t, recoveryNumber == 0, s.routing.GetMap().GetGroup(100) != nil)
	}
}
