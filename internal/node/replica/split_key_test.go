package replica

import (
	"slices"
	"testing"

	"github.com/genswitch/genswitch/internal/base/keyspace"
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
