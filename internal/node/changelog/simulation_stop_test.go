package changelog

import "slices"

// stopBesideDeadVoter stops a node once each of its replicas that counts the dead node as a voter has a shutdown
// token. It returns the holders.
func (c *testCluster) stopBesideDeadVoter(nodeIndex, deadIndex int) (holderIndexes []int) {
	host := c.getHost(nodeIndex)
	c.waitUntil("the replicas have tokens", func() bool {
		host.DepositShutdownTokens(c.t.Context())
		return !slices.ContainsFunc(host.GetGroups(), func(group *Group) bool {
			isPending := false
			group.update(func() {
				// A replica that needs no token must not get a membership that does.
				if isPending = group.isInitialized() && hasVoterOn(c.nodes[deadIndex].id)(group.state.Membership); !isPending {
					group.stopReplica()
				}
			})
			return isPending
		})
	})
	c.requireNoError(host.waitUntilDurable(host.appendRecords()))
	c.stopNode(nodeIndex)
	for _, group := range host.GetGroups() {
		// The deposit can time out on a busy machine.
		if token := group.state.ShutdownToken; token != nil {
			holderIndex := slices.IndexFunc(c.nodes, func(node *testNode) bool { return node.id == NodeID(token.HolderNodeId) })
			c.getHost(holderIndex).heldTokens.StoreToken(c.nodes[nodeIndex].id, token)
			holderIndexes = append(holderIndexes, holderIndex)
		}
	}
	return holderIndexes
}

// injectPlannedStop stops a node beside a dead voter, before a move or at a random entry of it. Either it returns first,
// perhaps after a reboot, or the dead voter does and the move goes on. In both cases, the majority then needs it.
func (s *simulation) injectPlannedStop() {
	s.waitUntilPlaced(s.placedNodes...)
	order := s.random.Perm(3)
	dead, stopped := s.placedNodes[order[0]], s.placedNodes[order[1]]
	target := slices.IndexFunc(s.nodes, func(node *testNode) bool { return !slices.Contains(s.placement, node.id) })
	sourceIndex, entryKind := s.random.IntN(3), s.random.IntN(3)
	stopsBeforeMove, returnsFirst, isRebooted := s.random.IntN(3) == 0, s.random.IntN(2) == 0, s.random.IntN(4) > 0
	if s.random.IntN(2) == 0 && !stopsBeforeMove {
		stopped, returnsFirst = target, true
	}
	source := s.placedNodes[sourceIndex]
	s.t.Logf("%d is down, %d moves to %d, and %d stops at entry %d: stopsBeforeMove=%t returnsFirst=%t isRebooted=%t",
		dead, source, target, stopped, entryKind, stopsBeforeMove, returnsFirst, isRebooted)
	s.stopNode(dead)
	if s.placedNodes[sourceIndex] = target; !stopsBeforeMove {
		hasStarted := s.filterFromMembership(s.newMoveEntryMatcher(target, entryKind), s.newIsolatingFilter(stopped))
		s.setPlacement(s.placedNodes...)
		s.waitUntil("the membership is proposed", hasStarted)
		s.sleepRandomly()
	}
	holders := s.stopBesideDeadVoter(stopped, dead)
	s.network.filterMessage.Store(nil)
	s.setPlacement(s.placedNodes...)
	if !returnsFirst {
		s.startNode(dead)
		running := slices.DeleteFunc(slices.Clone(s.placedNodes), func(nodeIndex int) bool { return nodeIndex == stopped })
		for _, groupID := range s.groupIDs {
			s.waitUntil("the source is removed", func() bool {
				voters := s.getStatus(target, groupID).Voters
				return slices.Contains(voters, s.nodes[target].id) && !slices.Contains(voters, s.nodes[source].id)
			})
		}
		dead = source
		if i := slices.IndexFunc(running, func(nodeIndex int) bool { return !slices.Contains(holders, nodeIndex) }); i >= 0 {
			dead = running[i]
		}
		s.stopNode(dead)
	} else if isRebooted {
		s.requireNoError(RemoveMark(s.markDirectory, s.nodes[stopped].id))
	}
	s.startNode(stopped)
	for _, groupID := range s.groupIDs {
		s.appendValues(groupID, 1, 0)
	}
	s.startNode(dead)
}
