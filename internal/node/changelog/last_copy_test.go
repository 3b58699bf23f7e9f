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
			c.waitUntil("the split is committed", c.proposeSplit)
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
			c.waitUntil("C has repeated its attempts", func() bool { return checkCount.Load() > testTiming.InactiveTicks/electionTicks })
			require.True(t, host.GetGroup(parentID).LacksCommittedEntry(), "a last copy may erase ahead of its log")
			if isRecovered {
				require.True(t, c.tryRedactState(nodeC))
				c.requireNoError(host.RecoverGroups(t.Context(), &pb.RecoverNodeRequest{RecoveryNumber: 1, DetachedGroupIds: []uint32{uint32(parentID)}}))
				detached, machine := c.findReplica(nodeC, parentID)
				require.True(t, detached.IsDetached())
				c.waitUntil("an entry has ended the redaction", func() bool { return detached.GetStatus().AppliedIndex > machine.GetRedactedIndex() })
				return
			}
			hasOtherCopy.Store(true)
			c.waitUntil("C has removed the parent", func() bool { return host.GetGroup(parentID) == nil })
		})
	}
}

// D is a reader of the parent. It applies the split only after the child has removed it, and has moved from A to E.
func TestReaderKeepsItsCopyOfChildUntilMemberWithStateRemovesIt(t *testing.T) {
	const nodeE = 4
	for name, isChildLost := range map[string]bool{"the child is lost": true, "the child runs": false} {
		t.Run(name, func(t *testing.T) {
			c, inherited := startParent(t, 1, 5)
			for _, nodeIndex := range firstVoters {
				c.getHost(nodeIndex).GetGroup(parentID).SetPlacement(c.placementVersion+1, c.placement, c.nodes[nodeD].id)
			}
			c.requireValues(parentID, inherited, nodeD)
			unblock := c.blockApply(nodeD)
			c.waitUntil("the split is committed", c.proposeSplit)
			c.waitUntil("the child has left A", func() bool {
				for nodeIndex := range c.nodes {
					if child, _ := c.findReplica(nodeIndex, childID); child != nil {
						child.SetPlacement(c.placementVersion+1, c.collectNodeIDs(nodeB, nodeC, nodeE))
					}
				}
				_, tombstone := c.getHost(nodeA).findReplica(childID)
				return tombstone != nil
			})
			if !isChildLost {
				unblock()
				c.waitUntil("D has removed its copy", func() bool {
					_, tombstone := c.getHost(nodeD).findReplica(childID)
					return tombstone != nil
				})
				return
			}
			c.stopNode(nodeB, nodeC, nodeE)
			var replyCount atomic.Int64
			c.network.setFilter(func(path link, message *pb.RaftMessage) bool {
				if path.to == c.nodes[nodeD].address && GroupID(message.GroupId) == childID && message.GetReply() != nil {
					replyCount.Add(1)
				}
				return true
			})
			unblock()
			c.waitUntil("the tombstone on A has answered D repeatedly", func() bool { return replyCount.Load() > 5 })
			// The tombstone's next reply can arrive when D is a voter, but does not lead yet.
			_, tombstone := c.getHost(nodeA).findReplica(childID)
			child, _ := c.findReplica(nodeD, childID)
			plan := c.planRecovery(childID, nodeA, nodeD)
			require.NotNil(t, plan)
			child.update(func() {
				child.recovery.recoverReplica(testRecoveryNumber, plan.Membership)
				child.freshness.receiveStateReply(memberID(tombstone.MemberId), &pb.RaftStateReply{Membership: tombstone.Membership})
			})
			require.Same(t, child, c.getHost(nodeD).GetGroup(childID))
			c.recoverGroup(childID, nodeA, nodeD)
			c.groupIDs = []GroupID{childID}
			c.setPlacement(nodeD, nodeA)
			c.requireValues(childID, append(inherited, c.appendValues(childID, 1, 0)...), nodeD, nodeA)
		})
	}
}
