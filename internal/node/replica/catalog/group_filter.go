package catalog

import (
	"bytes"
	"math"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/zeebo/xxh3"

	"github.com/genswitch/genswitch/internal/base/keyspace"
)

// A group filter is a set with the 22-bit hash of each group in an allow list, and that plus
// denyOffset of each in a deny list. Collisions cause only false positives.
const denyOffset = 1 << 22

// hashGroup depends on the organization, because a partition's filter can cover two.
func (o *Org) hashGroup(principal []byte) uint32 {
	return uint32(xxh3.HashSeed(principal, o.Hash) % denyOffset)
}

// updateGroupFilterLocked replaces the groups of one document. The principals of both payloads must be acquired.
func (o *Org) updateGroupFilterLocked(previous, next payload) {
	if !o.isLoading && !bytes.Equal(previous.getACLBytes(), next.getACLBytes()) {
		o.countGroupsLocked(next, 1)
		o.countGroupsLocked(previous, -1)
	}
}

func (o *Org) countGroupsLocked(encoded payload, addedCount int32) {
	for list, isDeny := range encoded.listLists {
		for id := range list.listIDs {
			o.countGroupLocked(id, isDeny, addedCount)
		}
	}
}

// countGroupLocked ignores a principal that is no group.
func (o *Org) countGroupLocked(id principalID, isDeny bool, addedCount int32) {
	_, name := o.principals.names.getSlot(uint32(id))
	if !bytes.HasPrefix(name, []byte(groupPrefix)) {
		return
	}
	if o.groupCounts == nil {
		o.groupCounts = map[uint32]int32{}
	}
	element := o.hashGroup(name)
	if isDeny {
		element += denyOffset
	}
	if o.groupCounts[element] += addedCount; o.groupCounts[element] > 0 {
		o.groupFilter.Add(element)
	} else {
		o.groupFilter.Remove(element)
		delete(o.groupCounts, element)
	}
}

// loadGroupFilterLocked counts all documents of a load, and reads each principal's name once.
func (o *Org) loadGroupFilterLocked() {
	counts := make([]struct{ allow, deny int32 }, o.principals.names.length)
	for ordinal := range o.documents.length {
		_, encoded := o.documents.getSlot(ordinal)
		for list, isDeny := range payload(encoded).listLists {
			for id := range list.listIDs {
				if isDeny {
					counts[id].deny++
				} else {
					counts[id].allow++
				}
			}
		}
	}
	for id, count := range counts {
		o.countGroupLocked(principalID(id), false, count.allow)
		o.countGroupLocked(principalID(id), true, count.deny)
	}
}

// GetGroupFilter covers the ACLs of the live documents of the organizations that continue outside keys.
func (c *Catalog) GetGroupFilter(keys keyspace.Range) *roaring.Bitmap {
	filter := roaring.New()
	isFirstSplit, isLastSplit := keys.First.DocumentHash != 0, keys.Last.DocumentHash != math.MaxUint64
	if !isFirstSplit && !isLastSplit {
		return filter
	}
	for _, org := range c.GetOrgs() {
		if isFirstSplit && org.Hash == keys.First.OrgHash || isLastSplit && org.Hash == keys.Last.OrgHash {
			org.mutex.Lock()
			filter.Or(&org.groupFilter)
			org.mutex.Unlock()
		}
	}
	return filter
}

// GroupUsage tells which lists of ACLs may apply to the members of a group.
type GroupUsage struct{ IsAllowed, IsDenied bool }

// ResolveGroups returns the principals of groups, and of the groups that contain one at any depth. A membership must mention each of groups.
func (v *View) ResolveGroups(groups ...string) (principals []string) {
	for _, group := range groups {
		principals = append(principals, groupPrefix+group)
	}
	slices.Sort(principals)
	ids, _ := v.followMemberships(math.MaxInt, true, slices.Compact(principals)...)
	principals = principals[:0]
	for _, id := range ids {
		principals = append(principals, string(v.principals.getName(id)))
	}
	return principals
}

// GetGroupUsage looks up the principals of a member of group in groupFilter. It follows the view's
// nesting and also extraParents, which maps a group's principal to those of groups that contain it.
func (v *View) GetGroupUsage(group string, extraParents map[string][]string, groupFilter *roaring.Bitmap) (usage GroupUsage) {
	reached := map[principalID]bool{}
	for ids := v.principals.findIDs(groupPrefix + group); len(ids) > 0; ids = ids[1:] {
		id := ids[0]
		if reached[id] {
			continue
		}
		reached[id] = true
		name := v.principals.getName(id)
		hash := v.org.hashGroup(name)
		usage = GroupUsage{usage.IsAllowed || groupFilter.Contains(hash), usage.IsDenied || groupFilter.Contains(denyOffset+hash)}
		ids = append(slices.AppendSeq(ids, v.listGroups(id, true)), v.principals.findIDs(extraParents[string(name)]...)...)
	}
	return usage
}
