package catalog

import (
	"encoding/binary"
	"hash/maphash"
	"slices"
	"sync"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
)

const (
	userPrefix        = "user:"
	groupPrefix       = "group:"
	everyonePrincipal = "everyone"
)

// principalID numbers the principals of one organization on one replica.
type principalID uint32

// principalList is a sequence of principal IDs as uvarints.
type principalList []byte

func (l principalList) appendID(id principalID) principalList {
	return binary.AppendUvarint(l, uint64(id))
}

// listIDs is an iter.Seq.
func (l principalList) listIDs(yield func(principalID) bool) {
	for len(l) > 0 {
		var id uint64
		if id, l = cutNumber(l); !yield(principalID(id)) {
			return
		}
	}
}

// principalNames interns principals. It only grows, so views of any age can share it.
type principalNames struct {
	mutex sync.RWMutex
	// names has each name as the payload of its ID.
	names table[struct{}]
	index hashIndex
}

// nameView is a snapshot of principalNames.
type nameView struct{ tableView[struct{}] }

func (v *nameView) getName(id principalID) []byte {
	_, name := v.getSlot(uint32(id))
	return name
}

// findID requires the mutex, unless the catalog's single writer calls it.
func (p *principalNames) findID(name string) (principalID, bool) {
	id, found := p.index.findEntry(maphash.String(hashSeed, name), func(id uint32) bool {
		_, candidate := p.names.getSlot(id)
		return string(candidate) == name
	})
	return principalID(id), found
}

func (p *principalNames) internName(name string) principalID {
	if id, found := p.findID(name); found {
		return id
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	id := p.names.length
	p.names.setSlot(id, struct{}{}, []byte(name))
	p.index.insertEntry(id, func(id uint32) uint64 {
		_, name := p.names.getSlot(id)
		return maphash.Bytes(hashSeed, name)
	})
	return principalID(id)
}

func (p *principalNames) appendIDs(output principalList, names []string) principalList {
	for _, name := range names {
		output = output.appendID(p.internName(name))
	}
	return output
}

// findIDs omits the names that no register mentions.
func (p *principalNames) findIDs(names ...string) []principalID {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	ids := make([]principalID, 0, len(names))
	for _, name := range names {
		if id, found := p.findID(name); found {
			ids = append(ids, id)
		}
	}
	return ids
}

func (p *principalNames) getNames() *nameView {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return &nameView{p.names.takeSnapshot()}
}

// Subject is the set of principals that one user holds, for use with one organization's views.
type Subject struct {
	// ids is sorted.
	ids []principalID
	// filter has bit id%256 set for each of ids, which rejects most ACL entries without a search.
	filter [4]uint64
}

func (s *Subject) addID(id principalID) (isNew bool) {
	index, found := slices.BinarySearch(s.ids, id)
	if !found {
		s.ids = slices.Insert(s.ids, index, id)
		s.filter[id/64%4] |= 1 << (id % 64)
	}
	return !found
}

func (s *Subject) holdsID(id principalID) bool {
	return s.filter[id/64%4]&(1<<(id%64)) != 0 && s.searchID(id)
}

func (s *Subject) searchID(id principalID) bool {
	_, found := slices.BinarySearch(s.ids, id)
	return found
}

func (s *Subject) holdsAny(list principalList) bool {
	for id := range list.listIDs {
		if s.holdsID(id) {
			return true
		}
	}
	return false
}

// CanRead reports whether a principal of s is allowed to read document and none is denied.
func (s *Subject) CanRead(document *Document) bool { return s.passesACL(document.payload) }

func (s *Subject) passesACL(encoded payload) bool {
	allow, deny, _ := encoded.cutACL()
	return s.holdsAny(allow) && !s.holdsAny(deny)
}

// NewSubject returns the subject that holds exactly names, which the home partition resolved.
func (v *View) NewSubject(names []string) *Subject {
	subject := &Subject{}
	for _, id := range v.org.principals.findIDs(names...) {
		subject.addID(id)
	}
	return subject
}

// ResolveUser follows memberships, which may nest and form cycles. The view must be of the home partition.
func (v *View) ResolveUser(user string) *Subject {
	subject := &Subject{}
	for stack := v.org.principals.findIDs(userPrefix+user, everyonePrincipal); len(stack) > 0; {
		id := stack[len(stack)-1]
		stack = stack[:len(stack)-1]
		if subject.addID(id) {
			_, groups := v.memberships.getSlot(uint32(id))
			stack = slices.AppendSeq(stack, principalList(groups).listIDs)
		}
	}
	return subject
}

// GetPrincipals resolves a user into the form that other partitions need.
func (v *View) GetPrincipals(user string) *pb.Principals {
	ids := v.ResolveUser(user).ids
	allNames := v.org.principals.getNames()
	names := []string{userPrefix + user, everyonePrincipal}
	var lastWrite keyspace.Timestamp
	for _, id := range ids {
		timestamp, _ := v.memberships.getSlot(uint32(id))
		names, lastWrite = append(names, string(allNames.getName(id))), max(lastWrite, keyspace.Timestamp(timestamp.getValue()))
	}
	slices.Sort(names)
	return &pb.Principals{Names: slices.Compact(names), MembershipTimestamp: uint64(lastWrite)}
}
