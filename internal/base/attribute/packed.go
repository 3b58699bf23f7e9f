package attribute

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// PackedFilter tests attributes in the packed form of one Dictionary, which it interprets once for each of the
// dictionary's entries instead of once for each document. It is not safe for concurrent use.
type PackedFilter struct {
	entries    []string
	conditions []condition
	groups     []packedGroup
	// requiredCount is the number of conditions that an absent attribute fails.
	requiredCount int
	pairs         []*testedPair // by entry; nil until it is used
	buffer        instantBuffer
}

// testedPair is a name, and its value unless that is nil.
type testedPair struct {
	name, value []byte
	condition   *condition // nil if the filter has none for name
	// requiredCount is 1 if an absent attribute fails condition, and otherwise 0.
	requiredCount int
	isRejected    bool // value fails condition
}

// NewPackedFilter returns filter for what d has packed so far.
func (d *Dictionary) NewPackedFilter(filter *Filter) *PackedFilter {
	f := &PackedFilter{entries: d.getEntries(), conditions: filter.conditions, groups: d.packGroups(filter.groups)}
	for i := range f.conditions {
		if !f.conditions[i].matchesValue(nil, &f.buffer) {
			f.requiredCount++
		}
	}
	return f
}

func (f *PackedFilter) testPair(encoded []byte) (pair testedPair) {
	pair.name, encoded = cutField(encoded)
	pair.value, _ = cutField(encoded)
	index, found := slices.BinarySearchFunc(f.conditions, pair.name,
		func(c condition, name []byte) int { return bytes.Compare(c.name, name) })
	if found {
		if pair.condition = &f.conditions[index]; !pair.condition.matchesValue(nil, &f.buffer) {
			pair.requiredCount = 1
		}
		pair.isRejected = pair.value != nil && !pair.condition.matchesValue(pair.value, &f.buffer)
	}
	return pair
}

// cutPair returns the first pair of packed, in literal if it has no entry. If the pair lacks its value, rest starts with that.
func (f *PackedFilter) cutPair(packed []byte, literal *testedPair) (pair *testedPair, rest []byte) {
	token, size := binary.Uvarint(packed)
	if token == 0 {
		packed, rest = cutField(packed[size:])
		*literal = f.testPair(packed)
		if literal.value == nil {
			return literal, nil // The encoding is invalid from here on.
		}
		return literal, rest
	}
	index := int(token-1) / 2
	if index >= len(f.pairs) {
		f.pairs = append(f.pairs, make([]*testedPair, index+1-len(f.pairs))...)
	}
	if f.pairs[index] == nil {
		f.pairs[index] = new(f.testPair([]byte(f.entries[index])))
	}
	return f.pairs[index], packed[size:]
}

// MatchesEncoded reports whether one document's encoded attributes pass f, which may be nil.
func (f *Filter) MatchesEncoded(encoded []byte) bool {
	var dictionary Dictionary
	packed := dictionary.AppendPacked(nil, encoded)
	return f == nil || dictionary.NewPackedFilter(f).Matches(packed)
}

// Matches reports whether the packed attributes satisfy every condition.
func (f *PackedFilter) Matches(packed []byte) bool {
	var literal testedPair
	requiredCount, allPairs := 0, packed
	for len(packed) > 0 {
		var pair *testedPair
		if pair, packed = f.cutPair(packed, &literal); pair.isRejected {
			return false
		}
		if pair.value == nil {
			var value []byte
			if value, packed = cutField(packed); pair.condition != nil && !pair.condition.matchesValue(value, &f.buffer) {
				return false
			}
		}
		requiredCount += pair.requiredCount
	}
	isMatch := requiredCount == f.requiredCount
	for i := 0; isMatch && i < len(f.groups); i++ {
		isMatch = f.groups[i].matchesAttributes(allPairs)
	}
	return isMatch
}
