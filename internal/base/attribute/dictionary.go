package attribute

import (
	"encoding/binary"
	"maps"
	"slices"
	"sync/atomic"
)

// The bounds of a Dictionary, which keep it under about 1 MiB. An attribute with a new value in each
// document wastes maxValuesPerName entries.
const (
	maxEntryCount    = 4096
	maxEntryBytes    = 128
	maxValuesPerName = 512
)

// Dictionary shortens encoded attributes in memory, by numbering the names and the name-value pairs
// that it sees first. It only grows. One goroutine may pack while any number unpack. The zero value
// is empty.
//
// The packed form is a sequence of uvarint tokens. Token 0 precedes a field of literal bytes. Token
// 2n+1 stands for entry n, a pair. Token 2n+2 stands for entry n, a name, and precedes its value's field.
type Dictionary struct {
	entries atomic.Pointer[[]string]
	indexes map[string]uint32
	// valueCounts has, for each entry that is a name, the number of its pairs.
	valueCounts []uint16
}

// Clone returns an independent copy. Only the goroutine that packs may call it.
func (d *Dictionary) Clone() *Dictionary {
	clone := &Dictionary{indexes: maps.Clone(d.indexes), valueCounts: slices.Clone(d.valueCounts)}
	clone.entries.Store(new(slices.Clone(d.getEntries())))
	return clone
}

func (d *Dictionary) getEntries() []string {
	if entries := d.entries.Load(); entries != nil {
		return *entries
	}
	return nil
}

// addEntry fails if entry is too long or the dictionary is full.
func (d *Dictionary) addEntry(entry []byte) (index uint32, isAdded bool) {
	if len(entry) > maxEntryBytes || len(d.indexes) == maxEntryCount {
		return 0, false
	}
	if d.indexes == nil {
		d.indexes = map[string]uint32{}
	}
	index, key := uint32(len(d.indexes)), string(entry)
	d.indexes[key], d.valueCounts = index, append(d.valueCounts, 0)
	d.entries.Store(new(append(d.getEntries(), key)))
	return index, true
}

// AppendPacked appends the packed form of encoded, which may be any bytes.
func (d *Dictionary) AppendPacked(output, encoded []byte) []byte {
	for len(encoded) > 0 {
		_, afterName := cutField(encoded)
		value, rest := cutField(afterName)
		if value == nil {
			return appendField(append(output, 0), encoded)
		}
		output = d.appendPair(output, encoded[:len(encoded)-len(rest)], len(encoded)-len(afterName), value[0])
		encoded = rest
	}
	return output
}

// appendPair packs pair, whose first nameBytes are the name's field and whose value has tag.
func (d *Dictionary) appendPair(output, pair []byte, nameBytes int, tag byte) []byte {
	// Numbers are mostly times and counts, which seldom repeat.
	mayRepeat := tag != tagPositive && tag != tagNegative
	if mayRepeat {
		if index, found := d.indexes[string(pair)]; found {
			return binary.AppendUvarint(output, uint64(2*index+1))
		}
	}
	nameIndex, found := d.indexes[string(pair[:nameBytes])]
	if !found {
		if nameIndex, found = d.addEntry(pair[:nameBytes]); !found {
			return appendField(append(output, 0), pair)
		}
	}
	if mayRepeat && d.valueCounts[nameIndex] < maxValuesPerName {
		if index, isAdded := d.addEntry(pair); isAdded {
			d.valueCounts[nameIndex]++
			return binary.AppendUvarint(output, uint64(2*index+1))
		}
	}
	return append(binary.AppendUvarint(output, uint64(2*nameIndex+2)), pair[nameBytes:]...)
}

// AppendUnpacked is the inverse of AppendPacked.
func (d *Dictionary) AppendUnpacked(output, packed []byte) []byte {
	for entries := d.getEntries(); len(packed) > 0; {
		token, size := binary.Uvarint(packed)
		packed = packed[size:]
		if token == 0 {
			literal, rest := cutField(packed)
			output, packed = append(output, literal...), rest
			continue
		}
		output = append(output, entries[(token-1)/2]...)
		if token%2 == 0 {
			_, rest := cutField(packed)
			output, packed = append(output, packed[:len(packed)-len(rest)]...), rest
		}
	}
	return output
}
