package catalog

import (
	"math"
	"slices"
	"strings"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// A group filter is a set with the 16-bit hash of each group in an allow list, and that plus
// denyOffset of each in a deny list. Collisions cause only false positives.
const denyOffset = 1 << 16

func hashGroup(principal string) uint32 { return uint32(keyspace.HashName(principal) % denyOffset) }

func (o *Org) extendGroupFilterLocked(acl *pb.ACL) {
	for index, principals := range [...][]string{acl.GetAllow(), acl.GetDeny()} {
		for _, principal := range principals {
			if strings.HasPrefix(principal, groupPrefix) {
				o.groupFilter.Add(uint32(index)*denyOffset + hashGroup(principal))
			}
		}
	}
}

// GetGroupFilter covers every ACL that a live document of an organization with orgHash has had since the catalog was loaded.
func (c *Catalog) GetGroupFilter(orgHash uint64) *roaring.Bitmap {
	filter := roaring.New()
	for _, org := range c.GetOrgs() {
		if org.Hash == orgHash {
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
	ids, _ := v.followMemberships(math.MaxInt, slices.Compact(principals)...)
	principals = principals[:0]
	for _, id := range ids {
		principals = append(principals, string(v.principals.getName(id)))
	}
	return principals
}

// GetGroupUsage looks up the principals of a member of group in groupFilter.
func (v *View) GetGroupUsage(group string, groupFilter *roaring.Bitmap) (usage GroupUsage) {
	for _, principal := range v.ResolveGroups(group) {
		hash := hashGroup(principal)
		usage = GroupUsage{usage.IsAllowed || groupFilter.Contains(hash), usage.IsDenied || groupFilter.Contains(denyOffset+hash)}
	}
	return usage
}
