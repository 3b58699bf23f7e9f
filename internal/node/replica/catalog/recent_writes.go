package catalog

import (
	"slices"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/recent"
)

// Write is a change of one document, or of one principal's memberships.
type Write struct {
	Timestamp keyspace.Timestamp
	// ReplacedTextTimestamp is that of the text that the write has replaced or deleted, or 0.
	ReplacedTextTimestamp keyspace.Timestamp
	DocumentHash          uint64
	// Ordinal is noOrdinal for a membership.
	Ordinal Ordinal
	member  principalID
	// The document's allow list was previousAllow[:previousAllowBytes] before the write, unless it is longer than that array.
	previousAllow      [maxRecordedListBytes - 1]byte
	previousAllowBytes uint8
}

// newDocumentWriteLocked must precede the write to ordinal.
func (o *Org) newDocumentWriteLocked(ordinal Ordinal, documentHash uint64) Write {
	write := Write{Ordinal: ordinal, DocumentHash: documentHash}
	_, previous := o.documents.getSlot(uint32(ordinal))
	allow, _, _ := payload(previous).cutACL()
	copy(write.previousAllow[:], allow)
	write.previousAllowBytes = uint8(min(len(allow), maxRecordedListBytes))
	return write
}

// mayHaveAllowed returns false if subject, whose grants are g, could not read the document just before write. That holds for the writes after g.floor.
func (g *subjectGrants) mayHaveAllowed(subject *Subject, write *Write) bool {
	return g.lists == nil || int(write.previousAllowBytes) > len(write.previousAllow) || subject.holdsAny(write.previousAllow[:write.previousAllowBytes])
}

const noOrdinal = ^Ordinal(0)

// recentWrites has the last changes of an organization, so that a search can tell which of them its page depends on.
type recentWrites struct {
	writes []Write
	// writes explains all changes after floor and up to revision. Any other kind of change leaves revision behind that of the organization.
	floor, revision keyspace.Timestamp
}

// recordWriteLocked follows a write that has changed the organization's revision from previousRevision.
func (o *Org) recordWriteLocked(write Write, previousRevision keyspace.Timestamp) {
	r := &o.recent
	if o.isLoading || o.size.DocumentCount < minIndexedDocuments {
		*r = recentWrites{}
		return
	} else if r.revision != previousRevision {
		r.floor = previousRevision
	}
	write.Timestamp, r.revision = o.revision, o.revision
	earlier := r.writes
	if r.writes = recent.Append(earlier, write); len(r.writes) <= len(earlier) {
		r.floor = max(r.floor, earlier[len(earlier)-len(r.writes)].Timestamp)
	}
}

// ListWritesAfter returns the changes of the view after floor, which is timestamp unless some are unknown. The result must not be modified.
func (v *View) ListWritesAfter(timestamp keyspace.Timestamp) (writes []Write, floor keyspace.Timestamp) {
	if v.recent.revision != v.Revision {
		return nil, max(timestamp, v.Revision)
	}
	writes, floor = v.recent.writes, max(timestamp, v.recent.floor)
	start := len(writes)
	for start > 0 && writes[start-1].Timestamp > floor {
		start--
	}
	return writes[start:], floor
}

// FindLastDependency returns a position at or after each of writes that may have changed the subject's principals, or have taken a document
// off its page. rejected has the documents that the search has proposed in any of their texts, and that Accept has rejected.
func (m *Matcher) FindLastDependency(writes []Write, rejected []Ordinal) keyspace.Timestamp {
	timestamp := m.grantsTimestamp
	var grants *subjectGrants
	for _, write := range writes {
		if write.Ordinal == noOrdinal && m.subject.denied.holdsID(write.member) {
			timestamp = max(timestamp, write.Timestamp)
		} else if slices.Contains(rejected, write.Ordinal) {
			if grants == nil {
				grants = new(m.loadGrants())
			}
			if timestamp = max(timestamp, grants.floor); grants.contains(write.Ordinal) && grants.mayHaveAllowed(m.subject, &write) {
				timestamp = max(timestamp, write.Timestamp)
			}
		}
	}
	return min(timestamp, m.view.Revision)
}
