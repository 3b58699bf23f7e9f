package replica

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
)

const (
	sampleCount = 256
	// requestsPerSample is prime, so that it does not follow a client's batch size.
	requestsPerSample = 61
	// documentWeightBytes is what a document weighs beyond its text: the ratio of the default limits.
	documentWeightBytes = 2 << 10
)

// loadSampler counts a replica's requests and the time of its searches, and keeps the keys of some recent ones.
type loadSampler struct {
	requestCount, searchNanoseconds atomic.Uint64
	mutex                           sync.Mutex
	keys                            []keyspace.Key
}

func (l *loadSampler) recordRequest(getKey func() keyspace.Key) {
	if l.requestCount.Add(1)%requestsPerSample == 0 {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.keys = append(l.keys[max(0, len(l.keys)+1-sampleCount):], getKey())
	}
}

// getSamples returns the sampled keys in order. A search counts at its organization's first key in
// keys, because a cut inside the organization would send it to both sides.
func (l *loadSampler) getSamples(keys keyspace.Range) (samples []keyspace.Key) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, key := range l.keys {
		if keys.Contains(key) {
			samples = append(samples, key)
		} else if key == (keyspace.Key{OrgHash: keys.First.OrgHash}) {
			samples = append(samples, keys.First)
		}
	}
	slices.SortFunc(samples, keyspace.Key.Compare)
	return samples
}

// sampleSize returns keys, in order, between which the partition has equal weight. It relies on
// document hashes being uniform.
func sampleSize(current *state) (samples []keyspace.Key) {
	orgs := current.catalog.GetOrgs()
	slices.SortFunc(orgs, func(a, b *catalog.Org) int { return cmp.Compare(a.Hash, b.Hash) })
	weights, homeWeights := make([]float64, len(orgs)), make([]float64, len(orgs))
	var total, start float64
	for i, org := range orgs {
		view := org.GetView()
		weights[i] = float64(view.Size.TextBytes + view.PayloadBytes + view.Size.DocumentCount*documentWeightBytes)
		homeWeights[i] = float64(view.MembershipBytes)
		total += weights[i]
	}
	for i, org := range orgs {
		first, last := current.keys.GetDocumentHashes(org.Hash)
		for len(samples) < sampleCount {
			offset := (float64(len(samples))+0.5)*total/sampleCount - start
			if offset >= weights[i] {
				break
			}
			share := max(0, offset-homeWeights[i]) / max(1, weights[i]-homeWeights[i])
			samples = append(samples, keyspace.Key{OrgHash: org.Hash, DocumentHash: first + uint64(share*float64((last-first)/2))*2})
		}
		start += weights[i]
	}
	return samples
}

// chooseFirstKey returns a key with at least a quarter of the ordered samples on each side. It
// prefers the start of an organization, whose queries then still take one hop.
func chooseFirstKey(samples []keyspace.Key) (first keyspace.Key, isFound bool) {
	bestCost := math.MaxInt
	for i := max(1, len(samples)/4); i < len(samples) && i <= len(samples)*3/4; i++ {
		candidate, cost := keyspace.Key{OrgHash: samples[i].OrgHash}, max(2*i-len(samples), len(samples)-2*i)
		if samples[i-1].OrgHash == samples[i].OrgHash {
			candidate, cost = samples[i], cost+len(samples)
		}
		if samples[i-1] != samples[i] && cost < bestCost {
			first, bestCost = candidate, cost
		}
	}
	return first, bestCost != math.MaxInt
}
