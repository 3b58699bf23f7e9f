package replica

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"iter"
	"slices"
	"strings"
	"sync"

	"github.com/bits-and-blooms/bitset"
	"github.com/zeebo/xxh3"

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
// that the catalog at the verification record equals the store at that record. The document tables
// of each generation's segments are then compared with that catalog, entry by entry.
type audit struct {
	*checkpoint
	generations []*composite.Generation
	// registers is nil in a gate.
	registers *registerDigest
	// summary, unless it is nil, saves reading the rows that have not been written since. compareAll replaces it.
	summary *storeSummary
	// failedOrgs is nil except in a self-audit. The indexes of its organizations are not compared, and it gets those that differ.
	failedOrgs map[string]bool
	// indexer runs the steps in parallel. If it is nil, they run in turn on the caller's goroutine.
	indexer *generation.Indexer

	documents, permissions mismatchList
	permissionsDigest      catalog.Digest
	documentCount          uint64
	isCatalogDamaged       bool
	yielder                pressure.Yielder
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

// compareAll reads the catalog, the store and each generation in steps that are independent of each other.
func (a *audit) compareAll(ctx context.Context) error {
	var stored map[string]*catalog.Digests
	var isFullScan bool
	var err error
	enforced, differingOrgs := map[string]catalog.Digests{}, make([]map[string]bool, len(a.generations))
	steps := []func(){
		func() { stored, isFullScan, err = a.digestStore(ctx) },
		func() {
			for name, view := range a.views {
				if ctx.Err() == nil {
					enforced[name] = view.ComputeDigests()
				}
			}
		},
	}
	for i := range a.generations {
		steps = append(steps, func() { differingOrgs[i] = a.findDifferingOrgs(ctx, i) })
	}
	a.runSteps(steps...)
	a.runSteps(func() {
		for name, expected := range stored {
			if !isFullScan && enforced[name] != *expected {
				// Only rows that were read at the record may fail an audit.
				a.summary = nil
				stored, _, err = a.digestStore(ctx)
				break
			}
		}
		for name, expected := range stored {
			switch err = cmp.Or(err, ctx.Err()); {
			case err != nil:
			case enforced[name] != *expected:
				a.isCatalogDamaged = true
				err = a.describeCatalogDamage(name, cmp.Or(a.views[name], catalog.GetEmptyView()), enforced[name], *expected)
			default:
				for i, g := range a.generations {
					if differingOrgs[i][name] {
						a.repairIndex(ctx, g.GetIndex(name), name)
					}
				}
			}
		}
	})
	return cmp.Or(err, ctx.Err(), a.segmentDamage)
}

// runSteps returns when all of steps have.
func (a *audit) runSteps(steps ...func()) {
	var size catalog.Size
	for _, view := range a.views {
		size.Add(view.Size)
	}
	var running sync.WaitGroup
	defer running.Wait()
	for _, step := range steps {
		if a.indexer == nil {
			step()
		} else {
			running.Go(func() { a.indexer.RunAuditStep(size.DocumentCount, step) })
		}
	}
}

// findDifferingOrgs changes nothing, since the catalog with which it compares a generation may be damaged.
// It omits the indexes that an earlier generation shares.
func (a *audit) findDifferingOrgs(ctx context.Context, generationIndex int) map[string]bool {
	differing, probe := map[string]bool{}, &audit{checkpoint: a.checkpoint}
	probe.yielder.SleepFactor = a.yielder.SleepFactor
	for name, view := range a.views {
		org, index := a.state.catalog.GetOrg(name), a.generations[generationIndex].GetIndex(name)
		isShared := func(compared *composite.Generation) bool { return compared.GetIndex(name) == index }
		if org == nil || a.failedOrgs[name] || ctx.Err() != nil || slices.ContainsFunc(a.generations[:generationIndex], isShared) {
			continue
		}
		pinned := index.PinIndex(org)
		isDifferent := len(probe.compareGeneration(ctx, "", pinned.Index, org, view)) > 0
		for compared := range pinned.Index.GetSegments() {
			isDifferent = isDifferent || compared.GetCorruption() != nil
		}
		if pinned.Release(); isDifferent {
			differing[name] = true
		}
	}
	return differing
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

// digestStore advances a.summary to the record, and returns the digests of every organization of the store or the catalog.
func (a *audit) digestStore(ctx context.Context) (stored map[string]*catalog.Digests, isFullScan bool, err error) {
	if a.summary, isFullScan, err = (summarizer{a.snapshot, a.state, &a.yielder, a.registers}).summarizeStore(ctx, a.summary); err != nil {
		return nil, false, err
	}
	stored, a.permissionsDigest, a.documentCount = map[string]*catalog.Digests{}, 0, 0
	getDigests := func(name string) *catalog.Digests {
		if stored[name] == nil {
			stored[name] = &catalog.Digests{}
		}
		return stored[name]
	}
	for name := range a.views {
		getDigests(name)
	}
	for _, bucket := range a.summary.buckets {
		digests := getDigests(bucket.org)
		digests.Documents, digests.ACLs = digests.Documents+bucket.documents, digests.ACLs+bucket.liveACLs
		a.permissionsDigest, a.documentCount = a.permissionsDigest+bucket.allACLs, a.documentCount+uint64(bucket.liveCount)
	}
	err = a.snapshot.ScanMemberships(a.state.keys, func(membership store.Membership) {
		if ctx.Err() != nil {
			return
		}
		a.yielder.Yield()
		edge := getDigests(membership.Org).AddMembership(membership)
		a.permissionsDigest += edge
		a.registers.addMembership(membership, edge)
	})
	if err := cmp.Or(err, ctx.Err()); err != nil {
		return nil, false, err
	}
	return stored, isFullScan, nil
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
		sum += hashIdentity(catalog.Ordinal(indexed.Ordinal), indexed.KeyHash, keyspace.Timestamp(indexed.TextTimestamp))
		seen.Set(uint(indexed.Ordinal))
	}
	if ctx.Err() != nil {
		return nil
	}
	// The current view is taken after the index, so whatever has left the index is changed in it.
	current := org.GetView()
	for ordinal := range view.GetOrdinalCount() {
		if a.yielder.Yield(); seen.Test(uint(ordinal)) {
			keyHash, timestamp := view.GetIdentity(ordinal)
			sum -= hashIdentity(ordinal, keyHash, timestamp)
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
			if a.yielder.Yield(); ctx.Err() != nil || keyspace.Timestamp(indexed.TextTimestamp) <= a.state.clock && !yield(indexed) {
				return
			}
		}
	}
}

func hashIdentity(ordinal catalog.Ordinal, keyHash uint64, timestamp keyspace.Timestamp) uint64 {
	var encoded [16]byte
	binary.LittleEndian.PutUint64(encoded[:], keyHash)
	binary.LittleEndian.PutUint64(encoded[8:], uint64(timestamp))
	return xxh3.HashSeed(encoded[:], uint64(ordinal))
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
