package catalog

import (
	"cmp"
	"slices"

	"github.com/genswitch/genswitch/internal/base/keyspace"
)

// A search looks up the maxCheckedRejections most recently written of its rejected documents in the grants.
// A router's token is about 50 writes of the organization old among 100 routers, whatever the load.
const maxCheckedRejections = 128

// rejection is a document whose ACL has rejected a subject.
type rejection struct {
	writeTimestamp keyspace.Timestamp
	ordinal        Ordinal
}

// rejectionList has all rejections of a search that were written after floor.
type rejectionList struct {
	recent []rejection
	floor  keyspace.Timestamp
}

// keepMostRecent sorts l.recent from the latest write, and truncates it.
func (l *rejectionList) keepMostRecent() {
	slices.SortFunc(l.recent, func(a, b rejection) int { return cmp.Compare(b.writeTimestamp, a.writeTimestamp) })
	if l.recent = slices.Compact(l.recent); len(l.recent) > maxCheckedRejections {
		l.recent, l.floor = l.recent[:maxCheckedRejections], l.recent[maxCheckedRejections].writeTimestamp
	}
}

// IgnoreRejectionsThrough lets GetRejectionTimestamp return timestamp in place of an earlier position. It must precede the search.
func (m *Matcher) IgnoreRejectionsThrough(timestamp keyspace.Timestamp) {
	m.rejections.floor = timestamp
}

func (m *Matcher) passesACL(ordinal Ordinal, id identity, encoded payload) bool {
	isPassed := m.subject.passesACL(encoded)
	if isPassed || !m.subject.isForwarded {
		return isPassed
	}
	if l, written := &m.rejections, decodeEntry(id, encoded).WriteTimestamp; written > l.floor {
		if l.recent = append(l.recent, rejection{written, ordinal}); len(l.recent) >= 2*maxCheckedRejections {
			l.keepMostRecent()
		}
	}
	return false
}

// GetRejectionTimestamp returns a position after which no ACL write has kept a document from a search that skips only those outside
// GetGrants, and asks m about the others. The grants still name each document that the subject could read at that position or later.
func (m *Matcher) GetRejectionTimestamp() keyspace.Timestamp {
	if !m.subject.isForwarded {
		return m.view.ACLRevision
	}
	return min(max(m.grantsTimestamp, m.findLastLoss()), m.view.ACLRevision)
}

// findLastLoss returns a position at or after each write with which the subject has lost a rejected document.
// Most rejected documents were never readable: the newest segments are too small for masks.
func (m *Matcher) findLastLoss() keyspace.Timestamp {
	l := &m.rejections
	if l.keepMostRecent(); len(l.recent) == 0 {
		return l.floor
	}
	grants := m.loadGrants()
	timestamp := max(l.floor, grants.floor)
	writes, writeFloor := m.view.ListWritesAfter(timestamp)
	for _, rejected := range l.recent {
		if rejected.writeTimestamp <= timestamp {
			break
		} else if !grants.contains(rejected.ordinal) {
			continue
		}
		// A popular document is written all the time, and has been granted to most groups at some time.
		timestamp = max(timestamp, min(writeFloor, rejected.writeTimestamp))
		for i := range writes {
			if writes[i].Ordinal == rejected.ordinal && grants.mayHaveAllowed(m.subject, &writes[i]) {
				timestamp = max(timestamp, writes[i].Timestamp)
			}
		}
	}
	return min(timestamp, l.recent[0].writeTimestamp)
}

// subjectGrants names every document that a subject could read at floor or later.
type subjectGrants struct {
	ids []principalID
	// lists is nil if the organization has no index of its grants.
	lists  *grantLists
	recent [][]uint32
	floor  keyspace.Timestamp
}

func (m *Matcher) loadGrants() subjectGrants {
	g := subjectGrants{ids: m.subject.ids}
	if m.view.Size.DocumentCount >= minIndexedDocuments {
		if g.lists, g.recent, g.floor = m.view.org.getGrants(m.subject, nil); g.lists != nil {
			g.floor = max(g.floor, g.lists.revision)
		}
	}
	return g
}

func (g *subjectGrants) contains(ordinal Ordinal) bool {
	return g.lists == nil || slices.ContainsFunc(g.ids, func(id principalID) bool { return g.lists.hasGrant(id, ordinal) }) ||
		slices.ContainsFunc(g.recent, func(ordinals []uint32) bool { return slices.Contains(ordinals, uint32(ordinal)) })
}
