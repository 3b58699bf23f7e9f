package changelog

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
)

func TestRemovalWaitsWhileReplicaMayHoldLastCopyOfSplit(t *testing.T) {
	for _, isRecovered := range []bool{false, true} {
		t.Run(fmt.Sprint("isRecovered=", isRecovered), func(t *testing.T) {
			c, _ := startParent(t, 1, 4)
			c.requireValues(parentID, nil, nodeC)
			c.stopNode(nodeC)
			c.waitUntil("the split is acknowledged", c.proposeSplit)
			c.moveParent(1, nodeA, nodeB, nodeD)
			var hasOtherCopy atomic.Bool
			var checkCount atomic.Int64
			c.configure = func(config *Config) {
				config.MayHoldLastCopy = func(context.Context, GroupID) bool {
					checkCount.Add(1)
					return !hasOtherCopy.Load()
				}
			}
			c.startNode(nodeC)
			host := c.getHost(nodeC)
			c.waitUntil("C has repeated its attempts", func() bool { return checkCount.Load() > inactiveTicks/electionTicks })
			require.NotNil(t, host.GetGroup(parentID))
			if isRecovered {
				c.requireNoError(host.RecoverGroups(t.Context(), &pb.RecoverNodeRequest{RecoveryNumber: 1, DetachedGroupIds: []uint32{uint32(parentID)}}))
				require.True(t, host.GetGroup(parentID).IsDetached())
				return
			}
			hasOtherCopy.Store(true)
			c.waitUntil("C has removed the parent", func() bool { return host.GetGroup(parentID) == nil })
		})
	}
}
