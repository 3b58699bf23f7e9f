package replica

import (
	"maps"
	"slices"
	"sync"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/engine/search"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
	"github.com/genswitch/genswitch/internal/node/replica/generation"
)

// maxIndexAttempts covers a round that moves a changed document between the pinning of an index and its lookup.
const maxIndexAttempts = 3

// memorySummary is to a replica's catalog and indexes what storeSummary is to its rows. It retains their last views, which
// differ more and more from the current ones, so it must be either updated or cleared. The zero value is empty.
type memorySummary struct {
	// mutex guards orgs, and is held while one of them is compared.
	mutex sync.Mutex
	orgs  map[string]*orgSummary
}

type orgSummary struct {
	digester catalog.Digester
	summers  map[*generation.Index]*search.IdentitySummer
}

func (m *memorySummary) clearOrgs() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.orgs = nil
}

// compareOrg returns the digests of view, which is from current, and those of indexes that may differ from it. It forgets all other indexes.
func (m *memorySummary) compareOrg(current *state, name string, view *catalog.View, indexes []*generation.Index, pause func(),
) (digests catalog.Digests, differing []*generation.Index) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.orgs == nil {
		m.orgs = map[string]*orgSummary{}
	}
	if m.orgs[name] == nil {
		m.orgs[name] = &orgSummary{summers: map[*generation.Index]*search.IdentitySummer{}}
	}
	summary, org := m.orgs[name], current.catalog.GetOrg(name)
	maps.DeleteFunc(summary.summers, func(index *generation.Index, _ *search.IdentitySummer) bool { return !slices.Contains(indexes, index) })
	if digests = summary.digester.DigestView(view, pause); org == nil {
		return digests, nil
	}
	for _, index := range indexes {
		if summary.summers[index] == nil {
			summary.summers[index] = &search.IdentitySummer{}
		}
		if !summary.matchesIndex(index, org, view, current.clock, pause) {
			differing = append(differing, index)
		}
	}
	return digests, differing
}

// matchesIndex compares index with view, which is at clock and is the last one of s.digester. A document that has changed since
// may be absent from the index, or have a later text there.
func (s *orgSummary) matchesIndex(index *generation.Index, org *catalog.Org, view *catalog.View, clock keyspace.Timestamp, pause func()) bool {
	for range maxIndexAttempts {
		pinned := index.PinIndex(org)
		// The latest view is taken after the index, so whatever has left the index is changed in it.
		latest, expected := org.GetView(), s.digester.GetIdentitySum()
		for ordinal := range view.ListChangedOrdinals(latest) {
			hash, timestamp := view.GetIdentity(ordinal)
			_, latestTimestamp := latest.GetIdentity(ordinal)
			indexedHash, indexedTimestamp := pinned.Index.FindIdentity(search.Ordinal(ordinal))
			if indexed := keyspace.Timestamp(indexedTimestamp); latestTimestamp != timestamp && (indexed == 0 || indexed > clock) {
				expected += catalog.HashIdentity(ordinal, indexedHash, indexed) - catalog.HashIdentity(ordinal, hash, timestamp)
			}
		}
		sum, isValid := s.summers[index].SumIdentities(pinned.Index, hashIndexedIdentity, pause)
		if pinned.Release(); sum == expected || latest.TextRevision == view.TextRevision {
			return isValid && sum == expected
		}
	}
	return false
}

func hashIndexedIdentity(ordinal search.Ordinal, keyHash, textTimestamp uint64) uint64 {
	// A document with a timestamp of 0 must not vanish from the sum.
	return catalog.HashIdentity(catalog.Ordinal(ordinal), keyHash, keyspace.Timestamp(max(textTimestamp, 1)))
}
