package attribute

import (
	"strconv"
	"sync"
	"testing"
)

// getFullDictionary returns a dictionary that packs every attribute as a literal.
var getFullDictionary = sync.OnceValue(func() *Dictionary {
	dictionary := new(Dictionary)
	for i := range maxEntryCount {
		dictionary.addEntry(appendField(nil, []byte("unused"+strconv.Itoa(i))))
	}
	return dictionary
})

// matchFilter requires the same result for new entries of a dictionary, for known ones and for literals.
func matchFilter(t testing.TB, filter *Filter, encoded []byte) bool {
	t.Helper()
	if filter == nil {
		return true
	}
	dictionary, full := new(Dictionary), getFullDictionary()
	packed := dictionary.AppendPacked(nil, encoded)
	packedFilter, expected := dictionary.NewPackedFilter(filter), full.NewPackedFilter(filter).Matches(full.AppendPacked(nil, encoded))
	for range 2 {
		if actual := packedFilter.Matches(packed); actual != expected {
			t.Fatalf("attributes=%q: Matches=%t with entries, and %t with literals", encoded, actual, expected)
		}
	}
	return expected
}
