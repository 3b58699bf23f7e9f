package catalog

import (
	"bytes"
	"slices"
)

// attributeNameBytes is the memory of an element of Org.attributeCounts, without its name.
const attributeNameBytes = 48

// HasAttribute reports whether a live document of the organization has the named attribute, at present, which may be after v.
func (v *View) HasAttribute(name string) bool {
	v.org.mutex.Lock()
	defer v.org.mutex.Unlock()
	return v.org.attributeCounts[name] > 0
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
		nameCount := len(o.attributeCounts)
		if o.attributeCounts[name]++; len(o.attributeCounts) > nameCount {
			o.addPayloadBytesLocked(int64(attributeNameBytes + len(name)))
		}
	}
	for _, name := range removed {
		if o.attributeCounts[name]--; o.attributeCounts[name] == 0 {
			delete(o.attributeCounts, name)
			o.addPayloadBytesLocked(-int64(attributeNameBytes + len(name)))
		}
	}
}
