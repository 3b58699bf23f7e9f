package catalog

import (
	"encoding/binary"
	"slices"
	"sync"

	"github.com/genswitch/genswitch/internal/keyspace"
	"github.com/genswitch/genswitch/internal/pb"
)

const (
	userPrefix        = "user:"
	groupPrefix       = "group:"
	everyonePrincipal = "everyone"
	principalIDBytes  = 4
)

// principalID numbers the principals of one organization on one replica.
type principalID uint32

func decodePrincipalID(encoded []byte) principalID {
	return principalID(binary.LittleEndian.Uint32(encoded))
}

// principalNames interns principals. It only grows, so views of any age can share it.
type principalNames struct {
	mutex sync.RWMutex
	ids   map[string]principalID
	names []string
}

func (p *principalNames) internName(name string) principalID {
	// Only the catalog's single writer calls this, so it may read without the lock.
	if id, found := p.ids[name]; found {
		return id
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.ids == nil {
		p.ids = map[string]principalID{}
	}
	id := principalID(len(p.names))
	p.ids[name], p.names = id, append(p.names, name)
	return id
}

func (p *principalNames) appendIDs(output []byte, names ...string) []byte {
	for _, name := range names {
		output = binary.LittleEndian.AppendUint32(output, uint32(p.internName(name)))
	}
	return output
}

// findIDs omits the names that no register mentions.
func (p *principalNames) findIDs(names ...string) []principalID {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	ids := make([]principalID, 0, len(names))
	for _, name := range names {
		if id, found := p.ids[name]; found {
			ids = append(ids, id)
		}
	}
	return ids
}

func (p *principalNames) getNames() []string {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	return p.names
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

func (s *Subject) holdsAny(encodedIDs []byte) bool {
	for ; len(encodedIDs) > 0; encodedIDs = encodedIDs[principalIDBytes:] {
		if s.holdsID(decodePrincipalID(encodedIDs)) {
			return true
		}
	}
	return false
}

// CanRead reports whether a principal of s is allowed to read document and none is denied.
func (s *Subject) CanRead(document *Document) bool {
	allow, deny := document.getACL()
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
			for encoded := range slices.Chunk(groups, principalIDBytes) {
				stack = append(stack, decodePrincipalID(encoded))
			}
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
		names, lastWrite = append(names, allNames[id]), max(lastWrite, timestamp)
	}
	slices.Sort(names)
	return &pb.Principals{Names: slices.Compact(names), MembershipTimestamp: uint64(lastWrite)}
}
