package replica

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/bits-and-blooms/bitset"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/engine/search"
	"github.com/genswitch/genswitch/internal/load/pressure"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
	"github.com/genswitch/genswitch/internal/node/replica/generation"
	"github.com/genswitch/genswitch/internal/node/replica/generation/composite"
	"github.com/genswitch/genswitch/internal/node/replica/store"
)

const maxListedMismatches = 5

// audit runs the gate's documents and permissions checks on one replica, in two steps. Digests show
// that the catalog at the verification record equals the store at that record, and that the document tables
// of each generation's segments equal that catalog. Where a digest differs, the entries decide.
type audit struct {
	*checkpoint
	generations []*composite.Generation
	// registers is nil in a gate.
	registers *registerDigest
	// summary, unless it is nil, saves reading whatever has not changed since. compareAll replaces it.
	summary *storeSummary
	// failedOrgs is nil except in a self-audit. The indexes of its organizations are not compared, and it gets those that differ.
	failedOrgs map[string]bool
	// indexer limits the audits that run at once. It is nil in a periodic one.
	indexer *generation.Indexer

	documents, permissions mismatchList
	permissionsDigest      catalog.Digest
	documentCount          uint64
	isCatalogDamaged       bool
	yielder                pressure.Yielder
	// pause is called for each document of the catalog and the indexes.
	pause func()
	// segmentDamage voids the result. The comparison continues, so that one audit finds all damaged segments.
	segmentDamage error
}

type mismatchList struct {
	count  int
	listed []string
}

// addMismatch calls describe only for the mismatches that are listed.
func (l *mismatchList) addMismatch(describe func() string) {
	if l.count++; l.count <= maxListedMismatches {
		l.listed = append(l.listed, describe())
	}
}

// String returns "" if there is no mismatch.
func (l *mismatchList) String() string {
	if l.count > len(l.listed) {
		return fmt.Sprintf("%s; and %d more", strings.Join(l.listed, "; "), l.count-len(l.listed))
	}
	return strings.Join(l.listed, "; ")
}

// compareAll takes a turn of a.indexer, if there is one.
func (a *audit) compareAll(ctx context.Context) (err error) {
	if a.indexer == nil {
		return a.compareDigests(ctx)
	}
	a.indexer.RunAuditStep(a.state.catalog.GetSize().DocumentCount, func() { err = a.compareDigests(ctx) })
	return err
}

func (a *audit) compareDigests(ctx context.Context) error {
	summary, isFullScan, err := (summarizer{a.snapshot, a.state, skipPause, a.yielder.Yield, a.registers}).summarizeStore(ctx, a.summary)
	if err != nil {
		return err
	}
	// A whole cluster waits for a gate. Its few milliseconds would take seconds if they yielded on a saturated node.
	if a.pause = skipPause; isFullScan {
		a.pause = func() {
			// An organization's digests cannot end early, and an erasure may be waiting for the snapshot.
			if ctx.Err() == nil {
				a.yielder.Yield()
			}
		}
	}
	a.summary, a.permissionsDigest, a.documentCount = summary, summary.permissionsDigest, summary.liveCount
	stored := maps.Clone(summary.orgs)
	for name := range a.views {
		stored[name] = summary.orgs[name]
	}
	// Nothing is reported or repaired before all of the catalog is known to be intact, or to have been read in full.
	enforced, differingIndexes := map[string]catalog.Digests{}, map[string][]*generation.Index{}
	for name, expected := range stored {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		enforced[name], differingIndexes[name] = summary.memory.compareOrg(a.state, name, a.getView(name), a.listIndexes(name), a.pause)
		if enforced[name] != expected && !isFullScan {
			// Only rows that were read at the record may fail an audit.
			a.summary = nil
			return a.compareDigests(ctx)
		}
	}
	for name, expected := range stored {
		if enforced[name] != expected {
			a.isCatalogDamaged = true
			if err := a.describeCatalogDamage(name, a.getView(name), enforced[name], expected); err != nil {
				return err
			}
			continue
		}
		for _, index := range differingIndexes[name] {
			a.repairIndex(ctx, index, name)
		}
	}
	return cmp.Or(ctx.Err(), a.segmentDamage)
}

func skipPause() {}

func (a *audit) getView(org string) *catalog.View {
	return cmp.Or(a.views[org], catalog.GetEmptyView())
}

// listIndexes returns the indexes of org that must be compared, once each.
func (a *audit) listIndexes(org string) (indexes []*generation.Index) {
	for _, g := range a.generations {
		if index := g.GetIndex(org); a.views[org] != nil && !a.failedOrgs[org] && !slices.Contains(indexes, index) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// repairIndex lists the differences between an organization's intact catalog and index, and has those documents indexed again.
func (a *audit) repairIndex(ctx context.Context, index *generation.Index, name string) {
	org := a.state.catalog.GetOrg(name)
	if org == nil {
		return
	}
	pinned := index.PinIndex(org)
	mismatched := a.compareGeneration(ctx, index.GetSettings().Name, pinned.Index, org, a.views[name])
	damage := reportDamagedSegments(index, org, pinned.Index)
	if pinned.Release(); damage != nil {
		a.segmentDamage = damage
	} else if len(mismatched) > 0 {
		index.ReindexDocuments(org, mismatched)
		if a.failedOrgs != nil {
			a.failedOrgs[name] = true
		}
	}
}

// reportDamagedSegments returns an error if the comparison with indexed is void, because a segment has failed its checksum.
// The replica then counts as unreachable. It answers no query of org until it has indexed those documents again.
func reportDamagedSegments(g *generation.Index, org *catalog.Org, indexed *search.View) (err error) {
	for compared := range indexed.GetSegments() {
		if corruption := compared.GetCorruption(); corruption != nil {
			g.ReportIndexError(org, corruption)
			err = apierror.New(apierror.ReplicaNotReady, "a damaged segment of %s is being indexed again: %v", g.GetSettings().Name, corruption)
		}
	}
	return err
}

// describeCatalogDamage names what differs in an organization whose digests do.
func (a *audit) describeCatalogDamage(name string, view *catalog.View, actual, expected catalog.Digests) error {
	if actual.Memberships != expected.Memberships {
		a.permissions.addMismatch(func() string {
			return fmt.Sprintf("the enforced memberships of organization %q differ from the stored ones", name)
		})
	}
	if actual.Documents != expected.Documents {
		a.documents.addMismatch(func() string {
			return fmt.Sprintf("the catalog of organization %q does not list the store's documents", name)
		})
	}
	if actual.ACLs == expected.ACLs {
		return nil
	}
	enforced := map[uint64]catalog.Digest{}
	for entry, acl := range view.DigestACLs {
		enforced[entry.DocumentHash] += acl
	}
	return a.snapshot.ScanDocuments(keyspace.GetOrgRange(name), func(document store.Document) error {
		if document.Org == name && a.state.keys.Contains(document.Key) && document.IsLive() &&
			enforced[document.Key.DocumentHash] != new(catalog.Digests).AddDocument(document) {
			a.permissions.addMismatch(func() string {
				return fmt.Sprintf("the enforced ACL of %q in organization %q differs from the stored one", document.ID, name)
			})
		}
		return nil
	})
}

// compareGeneration checks the documents that have not changed since the record, and returns the
// ordinals to index again. It ends early with ctx.
func (a *audit) compareGeneration(ctx context.Context, name string, index *search.View, org *catalog.Org, view *catalog.View) (mismatched []search.Ordinal) {
	// A segment's documents are in no order of the catalog, so a lookup of each would miss the CPU's cache. Sums need none.
	seen, sum, hasMismatch := bitset.New(uint(view.GetOrdinalCount())), uint64(0), false
	for indexed := range a.listUnchangedDocuments(ctx, index) {
		hasMismatch = hasMismatch || seen.Test(uint(indexed.Ordinal)) || !indexed.Segment.HasMatchingKeyHashes()
		sum += hashIndexedIdentity(indexed.Ordinal, indexed.KeyHash, indexed.TextTimestamp)
		seen.Set(uint(indexed.Ordinal))
	}
	if ctx.Err() != nil {
		return nil
	}
	// The current view is taken after the index, so whatever has left the index is changed in it.
	current := org.GetView()
	for ordinal := range view.GetOrdinalCount() {
		if a.pause(); seen.Test(uint(ordinal)) {
			keyHash, timestamp := view.GetIdentity(ordinal)
			sum -= catalog.HashIdentity(ordinal, keyHash, timestamp)
			continue
		}
		if entry := view.GetDocument(ordinal).Entry; entry.TextTimestamp != 0 && current.GetDocument(ordinal).TextTimestamp == entry.TextTimestamp {
			a.documents.addMismatch(func() string {
				return fmt.Sprintf("%s lacks %q in organization %q", name, a.readID(view, entry), org.Name)
			})
			mismatched = append(mismatched, search.Ordinal(ordinal))
		}
	}
	if hasMismatch || sum != 0 {
		mismatched = append(mismatched, a.findWrongDocuments(ctx, name, index, org, view)...)
	}
	return mismatched
}

// listUnchangedDocuments omits the texts that are later than the record. It ends early with ctx.
func (a *audit) listUnchangedDocuments(ctx context.Context, index *search.View) iter.Seq[search.Document] {
	return func(yield func(search.Document) bool) {
		for indexed := range index.GetDocuments() {
			if a.pause(); ctx.Err() != nil || keyspace.Timestamp(indexed.TextTimestamp) <= a.state.clock && !yield(indexed) {
				return
			}
		}
	}
}

// findWrongDocuments returns the ordinals whose indexed text is not that of view, or is there twice.
func (a *audit) findWrongDocuments(ctx context.Context, name string, index *search.View, org *catalog.Org, view *catalog.View) (wrong []search.Ordinal) {
	seen := bitset.New(uint(view.GetOrdinalCount()))
	for indexed := range a.listUnchangedDocuments(ctx, index) {
		expectedHash, expectedTimestamp := view.GetIdentity(catalog.Ordinal(indexed.Ordinal))
		if keyspace.Timestamp(indexed.TextTimestamp) != expectedTimestamp || indexed.KeyHash != expectedHash || !indexed.Segment.HasMatchingKeyHashes() ||
			seen.Test(uint(indexed.Ordinal)) {
			a.documents.addMismatch(func() string {
				return fmt.Sprintf("%s holds a deleted, superseded or repeated text of %q in organization %q", name, indexed.ReadID(), org.Name)
			})
			wrong = append(wrong, indexed.Ordinal)
		}
		seen.Set(uint(indexed.Ordinal))
	}
	return wrong
}

// readID returns the ID of a document for a message, or the reason why it cannot be read.
func (a *audit) readID(view *catalog.View, entry catalog.Entry) (id string) {
	err := a.snapshot.ReadText(view.GetTextKey(entry), func(stored, _ []byte) error {
		id = string(stored)
		return nil
	})
	if err != nil {
		return err.Error()
	}
	return id
}
