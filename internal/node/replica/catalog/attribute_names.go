package catalog

import (
	"bytes"
	"slices"

	"github.com/bits-and-blooms/bitset"
)

// attributeNameBytes is the memory of an element of Org.attributeCounts, without its name.
const attributeNameBytes = 48

// An organization has counts for at most minCountedNames, plus one for every documentsPerCountedName. If IDs are used as names,
// their counts would take seven times as much memory as the attributes.
const minCountedNames, documentsPerCountedName = 1024, 8

// HasAttribute reports whether a live document of the organization may have the named attribute, at present, which may be after v.
// It is exact unless some names are not counted.
func (v *View) HasAttribute(name string) bool {
	v.org.mutex.Lock()
	defer v.org.mutex.Unlock()
	return v.org.attributeCounts[name] > 0 || v.org.uncountedAttributeCount > 0
}

// HasReadableAttribute reports whether the subject may read a document that has the named attribute, and was last written up to
// maxWriteTimestamp unless that is 0. It calls checkpoint between units of work, and returns its first error.
func (m *Matcher) HasReadableAttribute(name string, maxWriteTimestamp uint64, checkpoint func() error) (bool, error) {
	const documentsPerCheckpoint = 4096
	reader, visitedCount := m.view.NewAttributeReader(name), 0
	for ordinal := range m.yieldGrantedOrdinals {
		if visitedCount%documentsPerCheckpoint == 0 {
			if err := checkpoint(); err != nil {
				return false, err
			}
		}
		if visitedCount++; reader.GetValue(ordinal) != nil && m.CanRead(uint32(ordinal)) &&
			(maxWriteTimestamp == 0 || uint64(m.view.GetDocument(ordinal).WriteTimestamp) <= maxWriteTimestamp) {
			return true, nil
		}
	}
	return false, nil
}

// yieldGrantedOrdinals yields at least the documents that the subject may read, and may repeat them.
func (m *Matcher) yieldGrantedOrdinals(yield func(Ordinal) bool) {
	grants := m.GetGrants()
	if grants == nil {
		// The last documents are the likeliest to have an attribute that the organization has added.
		for end := m.view.GetOrdinalCount(); end > 0 && yield(end-1); {
			end--
		}
		return
	}
	isLast := func(ordinal uint32) bool { return !yield(Ordinal(ordinal)) }
	if slices.ContainsFunc(grants.Ordinals, isLast) {
		return
	}
	for _, set := range grants.Sets {
		if slices.ContainsFunc(set.Recent, isLast) || slices.ContainsFunc(set.Ordinals, isLast) {
			return
		}
		for ordinal := range bitset.From(set.Bitmap).EachSet() {
			if !yield(Ordinal(ordinal)) {
				return
			}
		}
	}
}

// countAttributesLocked updates o.attributeCounts for a document whose payload changes.
func (o *Org) countAttributesLocked(previous, next payload) {
	var packed [2][]byte
	for i, encoded := range [...]payload{previous, next} {
		if len(encoded) > 0 {
			packed[i] = encoded.getPackedAttributes()
		}
	}
	if bytes.Equal(packed[0], packed[1]) {
		return
	}
	var buffers [2][16]string
	removed, added := o.dictionary.AppendNames(buffers[0][:0], packed[0]), o.dictionary.AppendNames(buffers[1][:0], packed[1])
	if slices.Equal(removed, added) {
		return
	} else if o.attributeCounts == nil {
		o.attributeCounts = map[string]int32{}
	}
	for _, name := range added {
		switch {
		case o.attributeCounts[name] > 0:
			o.attributeCounts[name]++
		case o.uncountedAttributeCount > 0 || int64(len(o.attributeCounts)) >= minCountedNames+o.size.DocumentCount/documentsPerCountedName:
			// The name may be among the uncounted ones, and its count must be of all its documents.
			o.uncountedAttributeCount++
		default:
			o.attributeCounts[name] = 1
			o.addPayloadBytesLocked(int64(attributeNameBytes + len(name)))
		}
	}
	for _, name := range removed {
		if o.attributeCounts[name] == 0 {
			o.uncountedAttributeCount--
		} else if o.attributeCounts[name]--; o.attributeCounts[name] == 0 {
			delete(o.attributeCounts, name)
			o.addPayloadBytesLocked(-int64(attributeNameBytes + len(name)))
		}
	}
}
