package catalog

import (
	"maps"
	"slices"

	"github.com/genswitch/genswitch/internal/keyspace"
)

// CopySuffix returns a catalog of the registers at or after first. Only the writer may call it.
func (c *Catalog) CopySuffix(first keyspace.Key) *Catalog {
	copied := New()
	for _, org := range c.GetOrgs() {
		if org.Hash >= first.OrgHash {
			copied.orgs[org.Name] = org.copyDocuments(org.getFirstHash(first))
		}
	}
	return copied
}

// RemoveSuffix removes the registers at or after first, as one change at timestamp. To a subscriber,
// their documents are deleted. It returns the organizations that changed.
func (c *Catalog) RemoveSuffix(first keyspace.Key, timestamp keyspace.Timestamp) (changed []*Org) {
	for _, org := range c.GetOrgs() {
		if org.Hash < first.OrgHash {
			continue
		}
		firstHash := org.getFirstHash(first)
		org.removeDocuments(firstHash, timestamp)
		changed = append(changed, org)
		if firstHash == 0 {
			c.mutex.Lock()
			delete(c.orgs, org.Name)
			c.mutex.Unlock()
		}
	}
	return changed
}

// getFirstHash returns the least document hash of o at or after first. With 0, that includes the
// home key, and so the memberships.
func (o *Org) getFirstHash(first keyspace.Key) uint64 {
	if o.Hash == first.OrgHash {
		return first.DocumentHash
	}
	return 0
}

func (o *Org) copyDocuments(firstHash uint64) *Org {
	view, copied := o.GetView(), newOrg(o.Name)
	copied.revision, copied.textRevision, copied.aclRevision = view.Revision, view.TextRevision, view.ACLRevision
	// With equal principal IDs, payloads are copied as they are.
	copied.principals.ids, copied.principals.names = maps.Clone(o.principals.ids), slices.Clone(o.principals.names)
	for ordinal, entry := range view.GetEntries() {
		if entry.DocumentHash >= firstHash {
			copied.documents.setSlot(copied.documents.length, entry, view.GetDocument(ordinal).payload)
			copied.size.Add(Size{1, int64(entry.TextBytes)})
		}
	}
	copied.ordinals = copied.indexOrdinals()
	for member := uint32(0); firstHash == 0 && member < view.memberships.length; member++ {
		lastWrite, groups := view.memberships.getSlot(member)
		copied.memberships.setSlot(member, lastWrite, groups)
	}
	return copied
}

func (o *Org) removeDocuments(firstHash uint64, timestamp keyspace.Timestamp) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for ordinal, entry := range o.getViewLocked().GetEntries() {
		if entry.DocumentHash < firstHash {
			continue
		}
		o.documents.setSlot(uint32(ordinal), Entry{}, nil)
		o.size.Add(Size{-1, -int64(entry.TextBytes)})
		o.freeOrdinals = append(o.freeOrdinals, ordinal)
		for _, subscription := range o.subscriptions {
			subscription.addLocked(ordinal, timestamp)
		}
		o.textRevision = timestamp
	}
	if firstHash == 0 {
		o.documents, o.memberships, o.freeOrdinals = table[Entry]{}, table[keyspace.Timestamp]{}, nil
	}
	o.view, o.revision, o.ordinals = nil, timestamp, o.indexOrdinals()
}

// indexOrdinals builds a new map, since one never shrinks.
func (o *Org) indexOrdinals() map[keyspace.Timestamp]Ordinal {
	ordinals := make(map[keyspace.Timestamp]Ordinal, o.size.DocumentCount)
	for ordinal, entry := range (&View{documents: o.documents.tableView}).GetEntries() {
		ordinals[entry.TextTimestamp] = ordinal
	}
	return ordinals
}
