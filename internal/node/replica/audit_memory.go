package replica

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/engine/search"
	"github.com/genswitch/genswitch/internal/load/pressure"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
	"github.com/genswitch/genswitch/internal/node/replica/generation"
)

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
func (m *memorySummary) compareOrg(current *state, name string, view *catalog.View, indexes []*generation.Index, yielder *pressure.Yielder,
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
	if digests = summary.digester.DigestView(view, yielder); org == nil {
		return digests, nil
	}
	for _, index := range indexes {
		if summary.summers[index] == nil {
			summary.summers[index] = &search.IdentitySummer{}
		}
		pinned := index.PinIndex(org)
		sum, isValid := summary.summers[index].SumIdentities(pinned.Index, hashIndexedIdentity, yielder.YieldAfterLongStep)
		pinned.Release()
		// The current view is taken after the index, so whatever has left the index is changed in it.
		laterSum, areLater := sumLaterChanges(current.clock, view, cmp.Or(pinned.Catalog, view), org.GetView())
		if !isValid || !areLater || sum != summary.digester.GetIdentitySum()+laterSum {
			differing = append(differing, index)
		}
	}
	return digests, differing
}

// sumLaterChanges returns the identity sum of indexed minus that of view, which is at clock. areLater is false unless each
// difference is a text from after clock, or the absence of one that is not in latest either.
func sumLaterChanges(clock keyspace.Timestamp, view, indexed, latest *catalog.View) (sum uint64, areLater bool) {
	for ordinal := range view.ListChangedOrdinals(indexed) {
		hash, timestamp := view.GetIdentity(ordinal)
		indexedHash, indexedTimestamp := indexed.GetIdentity(ordinal)
		if hash == indexedHash && timestamp == indexedTimestamp {
			continue
		}
		if _, latestTimestamp := latest.GetIdentity(ordinal); indexedTimestamp != 0 && indexedTimestamp <= clock || timestamp != 0 && timestamp == latestTimestamp {
			return 0, false
		}
		sum += catalog.HashIdentity(ordinal, indexedHash, indexedTimestamp) - catalog.HashIdentity(ordinal, hash, timestamp)
	}
	return sum, true
}

func hashIndexedIdentity(ordinal search.Ordinal, keyHash, textTimestamp uint64) uint64 {
	// A document with a timestamp of 0 must not vanish from the sum.
	return catalog.HashIdentity(catalog.Ordinal(ordinal), keyHash, keyspace.Timestamp(max(textTimestamp, 1)))
}
