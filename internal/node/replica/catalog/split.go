package catalog

import (
	"maps"
	"slices"

	"github.com/genswitch/genswitch/internal/base/keyspace"
)

// CopySuffix returns a catalog of the registers at or after first. Only the writer may call it.
func (c *Catalog) CopySuffix(first keyspace.Key) *Catalog {
	copied := New()
	copied.dictionary = c.dictionary.Clone()
	for _, org := range c.GetOrgs() {
		if org.Hash >= first.OrgHash {
			copied.orgs[org.Name] = org.copyDocuments(org.getFirstHash(first), copied)
			copied.size.Add(copied.orgs[org.Name].size)
		}
	}
	copied.prepareGrants()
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
		c.addSize(org.removeDocuments(firstHash, timestamp))
		changed = append(changed, org)
		if firstHash == 0 {
			c.mutex.Lock()
			delete(c.orgs, org.Name)
			c.mutex.Unlock()
		}
	}
	c.prepareGrants()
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

func (o *Org) copyDocuments(firstHash uint64, owner *Catalog) *Org {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	view, copied := o.getViewLocked(), newOrg(o.Name, owner)
	copied.firstHash, copied.isErased = firstHash, o.isErased
	copied.revision, copied.textRevision, copied.aclRevision = view.Revision, view.TextRevision, view.ACLRevision
	// With equal principal IDs and dictionary entries, payloads are shared or copied as they are.
	copied.principals, copied.sectionReaders = o.principals.clone(), o.sectionReaders.clone()
	if firstHash == 0 {
		copied.documents, copied.freeOrdinals, copied.size = o.documents.clone(), slices.Clone(o.freeOrdinals), o.size
		copied.ordinals = hashIndex{slices.Clone(o.ordinals.buckets), slices.Clone(o.ordinals.next)}
		for _, page := range o.textHints {
			copied.textHints = append(copied.textHints, slices.Clone(page))
		}
		copied.memberships = o.memberships.clone()
		copied.closed, copied.awaiting = closedMemberships{o.closed.table.clone(), o.closed.count}, awaitingSet{ordinals: *o.awaiting.ordinals.Clone()}
		copied.membershipBytes, copied.synonyms, copied.statisticsTables = o.membershipBytes, o.synonyms, o.statisticsTables
		copied.groupCounts, copied.groupFilter = maps.Clone(o.groupCounts), *o.groupFilter.Clone()
		copied.attributeCounts, copied.uncountedAttributeCount = maps.Clone(o.attributeCounts), o.uncountedAttributeCount
		copied.sectionCounts = slices.Clone(o.sectionCounts)
		copied.addPayloadBytesLocked(o.payloadBytes)
		return copied
	}
	for ordinal := range o.documents.length {
		if id, encoded := o.documents.getSlot(ordinal); id.documentHash.getValue() >= firstHash {
			copied.textHints.setHint(Ordinal(copied.documents.length), o.textHints.getHint(Ordinal(ordinal)))
			copied.setSlotLocked(Ordinal(copied.documents.length), id, encoded)
			copied.size.Add(Size{DocumentCount: 1, TextBytes: int64(decodeEntry(id, encoded).TextBytes)})
		}
	}
	copied.principals.countReferences(&copied.documents.tableView)
	copied.sectionReaders.floor = copied.sectionReaders.revision
	copied.rebuildOrdinalsLocked()
	return copied
}

// removeDocuments returns the change in size.
func (o *Org) removeDocuments(firstHash uint64, timestamp keyspace.Timestamp) Size {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.removeDocumentsLocked(firstHash, timestamp)
}

func (o *Org) removeDocumentsLocked(firstHash uint64, timestamp keyspace.Timestamp) (added Size) {
	if firstHash == 0 {
		return o.clearLocked(timestamp)
	}
	for ordinal, entry := range o.getViewLocked().GetEntries() {
		if entry.DocumentHash >= firstHash {
			o.setSlotLocked(ordinal, identity{}, nil)
			o.freeOrdinals = append(o.freeOrdinals, ordinal)
			added.Add(Size{DocumentCount: -1, TextBytes: -int64(entry.TextBytes)})
			o.recordTextChangeLocked(ordinal, timestamp)
		}
	}
	o.grants = nil
	o.size.Add(added)
	o.rebuildOrdinalsLocked()
	o.view, o.revision = nil, timestamp
	return added
}

// clearLocked removes all registers without visiting any.
func (o *Org) clearLocked(timestamp keyspace.Timestamp) (added Size) {
	if o.size.DocumentCount > 0 {
		o.recordTextChangeLocked(0, timestamp)
		for _, subscription := range o.subscriptions {
			subscription.pending.AddRange(0, uint64(o.documents.length))
		}
	}
	added = Size{DocumentCount: -o.size.DocumentCount, TextBytes: -o.size.TextBytes}
	o.documents, o.memberships, o.freeOrdinals, o.ordinals = table[identity]{}, membershipTable{}, nil, hashIndex{}
	o.principals, o.membershipBytes, o.groupCounts = principalNames{}, 0, nil
	o.closed, o.awaiting, o.textHints, o.synonyms, o.statisticsTables = closedMemberships{}, awaitingSet{}, nil, nil, nil
	o.attributeCounts, o.uncountedAttributeCount, o.sectionCounts = nil, 0, nil
	o.groupFilter.Clear()
	o.addPayloadBytesLocked(-o.payloadBytes)
	o.size, o.grants, o.view, o.revision = Size{}, nil, nil, timestamp
	return added
}

// rebuildOrdinalsLocked reads the table in order. Updating the index for each of half the documents
// would read it at random.
func (o *Org) rebuildOrdinalsLocked() {
	o.ordinals = newHashIndex(o.documents.length)
	for ordinal := range o.documents.length {
		if o.documents.getValue(ordinal).getTextTimestamp() != 0 {
			o.ordinals.linkEntry(ordinal, o.hashDocumentLocked(ordinal))
		}
	}
}
