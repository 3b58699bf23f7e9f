package catalog

import (
	"bytes"
	"cmp"
	"iter"
	"slices"

	"github.com/genswitch/genswitch/internal/base/keyspace"
)

// Digester computes the digests of one organization's views, each from its differences to the previous one. It finds those by
// comparing the views' pages, and relies on nothing that the writer has counted. The zero value starts from the empty view.
type Digester struct {
	view        *View
	digests     Digests
	identitySum uint64
	hasher      nameHasher
	// useCounts has, by principal ID, the number of times that digests includes its name.
	useCounts []uint32
	// openWide and closedWide have the members whose groups are in descendants of their roots.
	openWide, closedWide map[principalID]bool
}

// HashIdentity hashes a document's text at an ordinal. It returns 0 for an unused ordinal.
func HashIdentity(ordinal Ordinal, documentHash uint64, textTimestamp keyspace.Timestamp) uint64 {
	if textTimestamp == 0 {
		return 0
	}
	return mixPair(mixPair(documentHash, uint64(textTimestamp)), uint64(ordinal))
}

// GetIdentitySum returns the sum of HashIdentity over the documents of the last view.
func (d *Digester) GetIdentitySum() uint64 { return d.identitySum }

// DigestView returns the digests of next, which may be earlier than the previous view. d retains it until the next call.
// It calls pause for each document and membership that it reads.
func (d *Digester) DigestView(next *View, pause func()) Digests {
	if next == d.view {
		return d.digests
	}
	previous := cmp.Or(d.view, emptyView)
	openMembers := listChangedMembers(&previous.memberships, &next.memberships, d.openWide)
	closedMembers := listChangedMembers(previous.getClosedMemberships(), next.getClosedMemberships(), d.closedWide)
	addChanges := func(view *View, sign uint64) {
		d.hasher.names = &view.principals
		for ordinal := range previous.ListChangedOrdinals(next) {
			pause()
			d.addDocument(view, ordinal, sign)
		}
		d.addMembers(view, &view.memberships, openMembers, &d.openWide, sign, pause)
		d.addMembers(view, view.getClosedMemberships(), closedMembers, &d.closedWide, sign, pause)
	}
	if d.view != nil {
		addChanges(previous, ^uint64(0))
		for id := range listChangedSlots(&previous.principals.names, &next.principals.names) {
			if int(id) >= len(d.useCounts) {
				break
			} else if d.useCounts[id] != 0 {
				// The ID has another name in documents or memberships that have not changed.
				*d = Digester{}
				return d.DigestView(next, pause)
			}
			d.hasher.hashes[id] = 0
		}
	}
	addedCount := max(int(next.principals.names.length)-len(d.useCounts), 0)
	d.useCounts, d.hasher.hashes = append(d.useCounts, make([]uint32, addedCount)...), append(d.hasher.hashes, make([]uint64, addedCount)...)
	addChanges(next, 1)
	d.view = next
	return d.digests
}

// addDocument subtracts if sign is -1 modulo 2^64.
func (d *Digester) addDocument(view *View, ordinal Ordinal, sign uint64) {
	id, encoded := view.documents.getSlot(uint32(ordinal))
	if entry := decodeEntry(id, encoded); entry.TextTimestamp != 0 {
		d.identitySum += sign * HashIdentity(ordinal, entry.DocumentHash, entry.TextTimestamp)
		d.digests.Documents += Digest(sign) * digestDocument(entry)
		d.digests.ACLs += Digest(sign) * d.hasher.digestACL(entry.DocumentHash, encoded)
		for principal := range payload(encoded).listPrincipals {
			d.useCounts[principal] += uint32(sign)
		}
	}
}

// addMembers also records in wide which of members have descendants in memberships.
func (d *Digester) addMembers(view *View, memberships *membershipView, members []principalID, wide *map[principalID]bool, sign uint64,
	pause func(),
) {
	names, areClosed := &view.principals, memberships != &view.memberships
	for _, member := range members {
		for group := range memberships.listGroups(member) {
			pause()
			d.digests.Memberships += Digest(sign) * digestMembership(view.org.Hash, string(names.getName(member)), string(names.getName(group)), areClosed)
			d.useCounts[member] += uint32(sign)
			d.useCounts[group] += uint32(sign)
		}
		if root, _ := memberships.roots.getSlot(uint32(member)); root.childEnd == 0 {
			delete(*wide, member)
		} else if *wide == nil {
			*wide = map[principalID]bool{member: true}
		} else {
			(*wide)[member] = true
		}
	}
}

var noMemberships membershipView

func (v *View) getClosedMemberships() *membershipView {
	return cmp.Or(v.closedMemberships, &noMemberships)
}

// listChangedMembers returns those whose groups may differ. A descendant does not name its root, so a changed one counts for all of wide.
func listChangedMembers(first, second *membershipView, wide map[principalID]bool) (members []principalID) {
	for member := range listChangedSlots(&first.roots, &second.roots) {
		members = append(members, principalID(member))
	}
	for range listChangedSlots(&first.descendants, &second.descendants) {
		for member := range wide {
			members = append(members, member)
		}
		slices.Sort(members)
		return slices.Compact(members)
	}
	return members
}

// ListChangedOrdinals yields the ordinals at which two views of one organization differ, in ascending order.
func (v *View) ListChangedOrdinals(other *View) iter.Seq[Ordinal] {
	return func(yield func(Ordinal) bool) {
		for index := range listChangedSlots(&v.documents, &other.documents) {
			if !yield(Ordinal(index)) {
				return
			}
		}
	}
}

// listChangedSlots yields the ascending indexes at which two snapshots differ, and all that only one has. It skips the nodes that they share.
func listChangedSlots[T comparable](first, second *tableView[T]) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for index, sharedLength := uint32(0), min(first.length, second.length); index < max(first.length, second.length); index++ {
			if index < sharedLength {
				if branchIndex := index / BlockSize; first.branches[branchIndex] == second.branches[branchIndex] {
					index = min(index+BlockSize, sharedLength) - 1
					continue
				} else if first.getPage(index) == second.getPage(index) {
					index = min(index+pageSlots, sharedLength) - 1
					continue
				}
				firstValue, firstPayload := first.getSlot(index)
				if secondValue, secondPayload := second.getSlot(index); firstValue == secondValue && bytes.Equal(firstPayload, secondPayload) {
					continue
				}
			}
			if !yield(index) {
				return
			}
		}
	}
}
