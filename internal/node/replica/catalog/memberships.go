package catalog

import (
	"iter"

	"github.com/genswitch/genswitch/internal/base/keyspace"
)

// maxGroupListBytes bounds what one membership write copies.
const maxGroupListBytes = 128

// membershipWeightBytes is what a membership counts toward a partition's size: 4 million reach the default limit.
const membershipWeightBytes = 256

// groupNode is a node of a binary trie over the bits of group IDs, from the lowest. A leaf's payload is a principalList.
type groupNode struct {
	// lastWrite, in a root, is the timestamp of the member's last membership write.
	lastWrite packedUint64
	// childEnd is 0 for a leaf. Otherwise the children are the two nodes before this index of the descendants.
	childEnd uint32
}

// membershipTable has the groups of each member. Most members have few, and so only a root.
type membershipTable struct {
	// roots is indexed by the member's ID.
	roots, descendants table[groupNode]
}

// membershipView is a snapshot of a membershipTable.
type membershipView struct{ roots, descendants tableView[groupNode] }

func (m *membershipTable) takeSnapshot() membershipView {
	return membershipView{m.roots.takeSnapshot(), m.descendants.takeSnapshot()}
}

func (m *membershipTable) clone() membershipTable {
	return membershipTable{m.roots.clone(), m.descendants.clone()}
}

func (m *membershipTable) recordWrite(member principalID, timestamp keyspace.Timestamp) {
	for m.roots.length <= uint32(member) {
		m.roots.setSlot(m.roots.length, groupNode{}, nil)
	}
	root, groups := m.roots.getSlot(uint32(member))
	root.lastWrite = packUint64(max(root.lastWrite.getValue(), uint64(timestamp)))
	m.roots.setSlot(uint32(member), root, groups)
}

// setGroup must follow recordWrite. It returns the change in the number of memberships.
func (m *membershipTable) setGroup(member, group principalID, isMember bool) (addedCount int64) {
	nodes, index, depth := &m.roots, uint32(member), 0
	node, previous := nodes.getSlot(index)
	for ; node.childEnd != 0; depth++ {
		nodes, index = &m.descendants, node.childEnd-2+uint32(group>>depth&1)
		node, previous = nodes.getSlot(index)
	}
	groups := make(principalList, 0, 2*maxGroupListBytes).appendIf(previous, func(id principalID) bool { return id != group })
	if len(groups) < len(previous) {
		addedCount--
	}
	if isMember {
		groups = groups.appendID(group)
		addedCount++
	}
	if len(groups) > maxGroupListBytes {
		for bit := range principalID(2) {
			child := principalList(nil).appendIf(groups, func(id principalID) bool { return id>>depth&1 == bit })
			m.descendants.setSlot(m.descendants.length, groupNode{}, child)
		}
		node.childEnd, groups = m.descendants.length, nil
	}
	nodes.setSlot(index, node, groups)
	return addedCount
}

func (v *membershipView) getLastWrite(member principalID) keyspace.Timestamp {
	root, _ := v.roots.getSlot(uint32(member))
	return keyspace.Timestamp(root.lastWrite.getValue())
}

// listGroups yields the groups that member is directly in.
func (v *membershipView) listGroups(member principalID) iter.Seq[principalID] {
	return func(yield func(principalID) bool) { v.visitNode(&v.roots, uint32(member), yield) }
}

func (v *membershipView) visitNode(nodes *tableView[groupNode], index uint32, yield func(principalID) bool) bool {
	node, groups := nodes.getSlot(index)
	if node.childEnd != 0 {
		return v.visitNode(&v.descendants, node.childEnd-2, yield) && v.visitNode(&v.descendants, node.childEnd-1, yield)
	}
	for id := range principalList(groups).listIDs {
		if !yield(id) {
			return false
		}
	}
	return true
}

// closedMemberships has the memberships that await a repair. It is normally empty.
type closedMemberships struct {
	table membershipTable
	count int64
}

func (c *closedMemberships) setGroup(member, group principalID, isClosed bool) {
	if c.count == 0 && !isClosed {
		return
	}
	c.table.recordWrite(member, 0)
	if c.count += c.table.setGroup(member, group, isClosed); c.count == 0 {
		c.table = membershipTable{}
	}
}

// takeSnapshot returns nil if c is empty.
func (c *closedMemberships) takeSnapshot() *membershipView {
	if c.count == 0 {
		return nil
	}
	return new(c.table.takeSnapshot())
}

// listGroups yields the groups that member is directly in, and with includesClosed also those that it may be in.
func (v *View) listGroups(member principalID, includesClosed bool) iter.Seq[principalID] {
	return func(yield func(principalID) bool) {
		if closed := v.closedMemberships; v.memberships.visitNode(&v.memberships.roots, uint32(member), yield) && includesClosed && closed != nil {
			closed.visitNode(&closed.roots, uint32(member), yield)
		}
	}
}
