package catalog

import (
	"iter"

	"github.com/genswitch/genswitch/internal/keyspace"
	"github.com/genswitch/genswitch/internal/store"
)

// View is the state of one organization at one point of the log. It is immutable.
type View struct {
	// Revision is the timestamp of the organization's last change, and TextRevision that of its last
	// text change. Within one Catalog, equal revisions mean equal state.
	Revision     keyspace.Timestamp
	TextRevision keyspace.Timestamp
	// ACLRevision is at or after the last ACL write of every live document.
	ACLRevision keyspace.Timestamp
	Size        Size

	org         *Org
	documents   tableView[Entry]
	memberships tableView[keyspace.Timestamp]
}

var emptyView = newOrg("").GetView()

// Document is a catalog entry with its ACL and attributes.
type Document struct {
	Entry
	payload []byte
}

// GetDocument returns the zero Document if ordinal is unused.
func (v *View) GetDocument(ordinal Ordinal) Document {
	entry, payload := v.documents.getSlot(uint32(ordinal))
	return Document{entry, payload}
}

// GetEntries yields the live documents in ordinal order.
func (v *View) GetEntries() iter.Seq2[Ordinal, Entry] {
	return func(yield func(Ordinal, Entry) bool) {
		for ordinal := range v.documents.length {
			if entry, _ := v.documents.getSlot(ordinal); entry.TextTimestamp != 0 && !yield(Ordinal(ordinal), entry) {
				return
			}
		}
	}
}

// GetTextKey returns the store key of a live entry's text.
func (v *View) GetTextKey(entry Entry) store.TextKey {
	return store.TextKey{Key: keyspace.Key{OrgHash: v.org.Hash, DocumentHash: entry.DocumentHash}, Timestamp: entry.TextTimestamp}
}

// GetAttributes returns the attributes in the encoding of package attribute.
func (d *Document) GetAttributes() []byte {
	return d.payload[(int(d.allowCount)+int(d.denyCount))*principalIDBytes:]
}

func (d *Document) getACL() (allow, deny []byte) {
	denyStart := int(d.allowCount) * principalIDBytes
	return d.payload[:denyStart], d.payload[denyStart : denyStart+int(d.denyCount)*principalIDBytes]
}

// GetEmptyView returns the view of an organization without registers.
func GetEmptyView() *View { return emptyView }
