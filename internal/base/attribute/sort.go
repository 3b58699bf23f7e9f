package attribute

import "bytes"

// maxSortedStringBytes is the length of the prefix by which strings are sorted. It bounds cursors and replies.
const maxSortedStringBytes = 1024

// missingSortKey is above the key of every value.
var missingSortKey = []byte{0xff}

// SortOrder maps attributes to keys whose bytewise order is that of one attribute: false, true,
// numbers, normalized strings, or the reverse. An array counts as its first element in that order. An absent
// attribute, null and an empty array come last in both directions. It is not safe for concurrent use.
type SortOrder struct {
	Name         string
	IsDescending bool
	key, first   []byte
	buffer       instantBuffer
}

// BuildKey returns the key of encoded attributes, which is valid until the next call.
func (o *SortOrder) BuildKey(encoded []byte) []byte {
	scalar := o.selectScalar(findValue(encoded, o.Name))
	if scalar == nil {
		return missingSortKey
	}
	scalar = scalar[:min(len(scalar), 1+maxSortedStringBytes)]
	if !o.IsDescending {
		return scalar
	}
	o.key = append(o.key[:0], scalar...)
	invertBits(o.key)
	if scalar[0] == tagString {
		// A string must follow its extensions, so its terminator has to exceed every other byte.
		// UTF-8 has no byte 0xff, so no inverted byte is 0.
		for i := 1; i < len(o.key); i++ {
			o.key[i]--
		}
		o.key = append(o.key, 0xff)
	}
	return o.key
}

func findValue(encoded []byte, name string) []byte {
	for len(encoded) > 0 {
		var next, value []byte
		next, encoded = cutField(encoded)
		if value, encoded = cutField(encoded); string(next) == name {
			return value
		}
	}
	return nil
}

// selectScalar returns nil if value has no scalar other than null.
func (o *SortOrder) selectScalar(value []byte) (first []byte) {
	switch {
	case value == nil || value[0] == tagNull:
		return nil
	case value[0] != tagArray:
		return normalizeScalar(value, &o.buffer)
	}
	for element, rest := cutField(value[1:]); element != nil; element, rest = cutField(rest) {
		if element = normalizeScalar(element, &o.buffer); element[0] != tagNull && (first == nil || bytes.Compare(element, first) > 0 == o.IsDescending) {
			o.first = append(o.first[:0], element...)
			first = o.first
		}
	}
	return first
}
