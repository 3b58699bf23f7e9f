package replica

import (
	"fmt"
	"slices"
	"testing"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
	"github.com/genswitch/genswitch/internal/node/replica/store"
)

func TestChooseFirstKey(t *testing.T) {
	listDocuments := func(orgHash uint64, count int) (keys []keyspace.Key) {
		for i := range count {
			keys = append(keys, keyspace.Key{OrgHash: orgHash, DocumentHash: uint64(i + 1)})
		}
		return keys
	}
	hotKey := keyspace.Key{OrgHash: 2}
	for name, test := range map[string]struct {
		samples []keyspace.Key
		// expected is zero if no key divides the samples.
		expected keyspace.Key
	}{
		"an uneven cut between organizations": {slices.Concat(listDocuments(1, 30), listDocuments(2, 70)), keyspace.Key{OrgHash: 2}},
		"the most even of those":              {slices.Concat(listDocuments(1, 30), listDocuments(2, 25), listDocuments(3, 45)), keyspace.Key{OrgHash: 3}},
		"the median of a dominant one":        {slices.Concat(listDocuments(1, 10), listDocuments(2, 90)), keyspace.Key{OrgHash: 2, DocumentHash: 41}},
		"one hot key":                         {slices.Concat(listDocuments(1, 10), slices.Repeat([]keyspace.Key{hotKey}, 90)), keyspace.Key{}},
		"no sample":                           {},
	} {
		if first, isFound := chooseFirstKey(test.samples); first != test.expected || isFound != (test.expected != keyspace.Key{}) {
			t.Errorf("%s: the key is %s (found: %t), expected %s", name, first, isFound, test.expected)
		}
	}
}

func TestLoadSamplesAreRecentAndInRange(t *testing.T) {
	var sampler loadSampler
	keys := keyspace.Range{First: keyspace.Key{OrgHash: 5, DocumentHash: 100}, Last: keyspace.Key{OrgHash: 9}}
	recordRequests := func(key keyspace.Key, count int) {
		for range count * requestsPerSample {
			sampler.recordRequest(func() keyspace.Key { return key })
		}
	}
	recordRequests(keyspace.Key{OrgHash: 6}, sampleCount)
	recordRequests(keyspace.Key{OrgHash: 10}, sampleCount-2)
	recordRequests(keyspace.Key{OrgHash: 7}, 1)
	recordRequests(keyspace.Key{OrgHash: 5}, 1)
	if samples, expected := sampler.getSamples(keys), []keyspace.Key{keys.First, {OrgHash: 7}}; !slices.Equal(samples, expected) {
		t.Fatalf("the samples are %v, expected %v", samples, expected)
	}
}

func TestMembershipsWeighAtTheHomeKey(t *testing.T) {
	current := &state{keys: keyspace.FullRange, catalog: catalog.New()}
	setMembers := func(org string, isRemoved bool) {
		for i := range 1000 {
			stored := &pb.StoredMembership{Timestamp: 1, Removed: isRemoved}
			membership := store.Membership{Org: org, Group: "g", Principal: fmt.Sprint("user:", i), StoredMembership: stored}
			current.catalog.ApplyUpdate(store.Update{Membership: membership})
		}
	}
	setMembers("a", false)
	byteCount := current.catalog.GetPayloadBytes()
	if setMembers("a", false); byteCount == 0 || current.catalog.GetPayloadBytes() != byteCount {
		t.Errorf("1000 memberships weigh %d bytes, and %d if written twice", byteCount, current.catalog.GetPayloadBytes())
	}
	if first, isFound := chooseFirstKey(sampleSize(current)); isFound {
		t.Errorf("the key %s divides the memberships of one organization", first)
	}
	setMembers("b", false)
	expected := keyspace.Key{OrgHash: max(keyspace.HashName("a"), keyspace.HashName("b"))}
	if first, _ := chooseFirstKey(sampleSize(current)); first != expected {
		t.Errorf("the key is %s, expected %s", first, expected)
	}
	if copiedBytes := current.catalog.CopySuffix(expected).GetPayloadBytes(); copiedBytes != byteCount {
		t.Errorf("the child weighs %d bytes, expected %d", copiedBytes, byteCount)
	}
	if setMembers("a", true); current.catalog.GetPayloadBytes() != byteCount {
		t.Errorf("the weight is %d after the removals, expected %d", current.catalog.GetPayloadBytes(), byteCount)
	}
}
