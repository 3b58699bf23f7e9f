package catalog

import (
	"encoding/binary"
	"slices"
	"sync"

	"github.com/genswitch/genswitch/internal/fault"
	"github.com/genswitch/genswitch/internal/keyspace"
	"github.com/genswitch/genswitch/internal/store"
)

// Ordinal numbers the live documents of one organization on one replica. It is reused after a
// delete and is never stored.
type Ordinal uint32

// Entry describes one live document. The zero value marks an unused ordinal.
type Entry struct {
	DocumentHash uint64
	// TextTimestamp is unique within the partition.
	TextTimestamp keyspace.Timestamp
	Version       int64
	ACLVersion    int64
	TextBytes     uint32
	// The entry's payload is allowCount and denyCount principal IDs, then the attributes.
	allowCount, denyCount uint16
}

// Org is the mutable state of one organization in one partition.
type Org struct {
	Name string
	Hash uint64

	principals principalNames

	// mutex guards the fields below. It is never held for longer than one update.
	mutex        sync.Mutex
	documents    table[Entry]
	ordinals     map[keyspace.Timestamp]Ordinal
	freeOrdinals []Ordinal
	// memberships maps a principal ID to the timestamp of its last membership write, with the IDs
	// of its groups as the payload.
	memberships   table[keyspace.Timestamp]
	size          Size
	revision      keyspace.Timestamp
	textRevision  keyspace.Timestamp
	aclRevision   keyspace.Timestamp
	grants        *grantIndex // nil until it is needed
	subscriptions []*Subscription
	// view is nil after a change, until it is next requested.
	view *View
}

func newOrg(name string) *Org {
	return &Org{Name: name, Hash: keyspace.HashName(name), ordinals: map[keyspace.Timestamp]Ordinal{}}
}

// GetView returns the current state.
func (o *Org) GetView() *View {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.getViewLocked()
}

func (o *Org) getViewLocked() *View {
	if o.view == nil {
		o.view = &View{
			Revision: o.revision, TextRevision: o.textRevision, ACLRevision: o.aclRevision, Size: o.size,
			org: o, documents: o.documents.takeSnapshot(), memberships: o.memberships.takeSnapshot(),
		}
	}
	return o.view
}

// FindDocument returns the document whose current text has the given identity.
func (o *Org) FindDocument(documentHash uint64, textTimestamp keyspace.Timestamp) (Ordinal, Entry, bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	ordinal, found := o.ordinals[textTimestamp]
	entry, _ := o.documents.getSlot(uint32(ordinal))
	return ordinal, entry, found && entry.DocumentHash == documentHash
}

// setDocument reports whether the document's text changed.
func (o *Org) setDocument(update store.Update) bool {
	document := update.Document
	var entry Entry
	var buffer [256]byte
	payload := buffer[:0]
	if document.IsLive() {
		allow, deny := document.Acl.GetAllow(), document.Acl.GetDeny()
		entry = Entry{
			DocumentHash: document.Key.DocumentHash, TextTimestamp: keyspace.Timestamp(document.TextTimestamp),
			Version: document.Version, ACLVersion: document.Acl.GetVersion(), TextBytes: document.TextBytes,
			allowCount: uint16(len(allow)), denyCount: uint16(len(deny)),
		}
		payload = append(o.principals.appendIDs(o.principals.appendIDs(payload, allow...), deny...), document.Attributes...)
	}

	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.view, o.revision = nil, max(o.revision, update.Timestamp)
	ordinal, wasLive := o.ordinals[update.PreviousTextTimestamp]
	hasNewACL := true
	switch {
	case wasLive:
		previous, _ := o.documents.getSlot(uint32(ordinal))
		o.size.Add(Size{-1, -int64(previous.TextBytes)})
		hasNewACL = previous.ACLVersion != entry.ACLVersion
	case !document.IsLive():
		return false
	case len(o.freeOrdinals) > 0:
		ordinal, o.freeOrdinals = o.freeOrdinals[len(o.freeOrdinals)-1], o.freeOrdinals[:len(o.freeOrdinals)-1]
	default:
		ordinal = Ordinal(o.documents.length)
	}
	o.documents.setSlot(uint32(ordinal), entry, payload)
	if document.IsLive() {
		o.size.Add(Size{1, int64(entry.TextBytes)})
		if hasNewACL {
			o.recordGrantsLocked(ordinal, payload[:int(entry.allowCount)*principalIDBytes])
			o.aclRevision = max(o.aclRevision, keyspace.Timestamp(document.AclTimestamp))
		}
	}
	if entry.TextTimestamp == update.PreviousTextTimestamp {
		return false
	}
	delete(o.ordinals, update.PreviousTextTimestamp)
	if document.IsLive() {
		o.ordinals[entry.TextTimestamp] = ordinal
	} else {
		o.freeOrdinals = append(o.freeOrdinals, ordinal)
	}
	o.textRevision = max(o.textRevision, update.Timestamp)
	for _, subscription := range o.subscriptions {
		subscription.addLocked(ordinal, update.Timestamp)
	}
	return true
}

func (o *Org) setMembership(membership store.Membership) {
	member := o.principals.internName(membership.Principal)
	group := o.principals.internName(groupPrefix + membership.Group)
	timestamp := keyspace.Timestamp(membership.Timestamp)

	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.view, o.revision = nil, max(o.revision, timestamp)
	for o.memberships.length <= uint32(member) {
		o.memberships.setSlot(o.memberships.length, 0, nil)
	}
	lastWrite, previousGroups := o.memberships.getSlot(uint32(member))
	groups := make([]byte, 0, len(previousGroups)+principalIDBytes)
	for encoded := range slices.Chunk(previousGroups, principalIDBytes) {
		if decodePrincipalID(encoded) != group || fault.IsPlanted(fault.IgnoreMemberRemovals) && membership.Removed {
			groups = append(groups, encoded...)
		}
	}
	if !membership.Removed {
		groups = binary.LittleEndian.AppendUint32(groups, uint32(group))
	}
	o.memberships.setSlot(uint32(member), max(lastWrite, timestamp), groups)
}
