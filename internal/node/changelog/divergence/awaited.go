package divergence

import "slices"

// awaitedSet has the members without which a replica helps to confirm no entry. Safety does not depend on who is in it.
type awaitedSet struct {
	// members is replaced, never modified, because digests share it.
	members []uint64
	// startIndexes has the applied index from which each of members has been awaited.
	startIndexes []uint64
}

// GetAwaitedMembers returns pb.RaftDigest.AwaitedMembers. The result must not be modified.
func (c *Checker) GetAwaitedMembers() []uint64 { return c.awaited.members }

// FindAwaitedIndex returns an index after which no digest of this Checker has omitted member, if that is awaited.
func (c *Checker) FindAwaitedIndex(member uint64) (startIndex uint64, isAwaited bool) {
	if i := slices.Index(c.awaited.members, member); i >= 0 {
		return c.awaited.startIndexes[i], true
	}
	return 0, false
}

// SetAwaitedMembers retains members.
func (c *Checker) SetAwaitedMembers(members []uint64) {
	if slices.Equal(members, c.awaited.members) {
		return
	}
	startIndexes := make([]uint64, len(members))
	for i, member := range members {
		isAwaited := false
		if startIndexes[i], isAwaited = c.FindAwaitedIndex(member); !isAwaited {
			startIndexes[i] = c.own.lastIndex
		}
	}
	c.awaited = awaitedSet{members, startIndexes}
}

// RetainAwaitedMembers stops awaiting those that are not in members.
func (c *Checker) RetainAwaitedMembers(members []uint64) {
	c.SetAwaitedMembers(slices.DeleteFunc(slices.Clone(c.awaited.members), func(member uint64) bool { return !slices.Contains(members, member) }))
}
