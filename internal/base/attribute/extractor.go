package attribute

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"iter"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
)

// Extractor finds one attribute in the packed form of one Dictionary. It is not safe for concurrent use.
type Extractor struct {
	entries []string
	name    string
	// nameField starts each entry of the attribute.
	nameField string
	value     []byte
}

// NewExtractor returns the Extractor of an attribute, for what d has packed so far.
func (d *Dictionary) NewExtractor(name string) *Extractor {
	return &Extractor{entries: d.getEntries(), name: name, nameField: string(appendField(nil, []byte(name)))}
}

// FindValue returns the encoded value of the attribute, or nil if it is absent. The value is valid until the next call.
func (e *Extractor) FindValue(packed []byte) []byte {
	for len(packed) > 0 {
		token, size := binary.Uvarint(packed)
		var field []byte
		if packed = packed[size:]; token%2 == 0 {
			field, packed = cutField(packed)
		}
		if token == 0 {
			if name, rest := cutField(field); string(name) == e.name {
				field, _ = cutField(rest)
				return field
			}
		} else if rest, isFound := strings.CutPrefix(e.entries[(token-1)/2], e.nameField); isFound {
			if field == nil {
				e.value = append(e.value[:0], rest...)
				field, _ = cutField(e.value)
			}
			return field
		}
	}
	return nil
}

// ListElements yields the scalars of an encoded value other than null. value is nil for an absent attribute.
func ListElements(value []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		element, rest := value, []byte(nil)
		if value != nil && value[0] == tagArray {
			element, rest = cutField(value[1:])
		}
		for element != nil && (element[0] == tagNull || yield(element)) {
			element, rest = cutField(rest)
		}
	}
}

// Fingerprint identifies an encoded value within one process. It is never 0. Its seed is secret, so no writer can cause a collision.
type Fingerprint uint64

// PlainScalarFlag is set in the Fingerprint of a scalar, other than null, that a filter compares as it is written.
const PlainScalarFlag Fingerprint = 1

// ShortArrayFlag is set in the Fingerprint of an array of 1 to maxShortArrayLength elements.
const ShortArrayFlag Fingerprint = 1 << 63

const maxShortArrayLength = 12

func isShortArray(value []byte) bool {
	if value == nil || value[0] != tagArray {
		return false
	}
	length := 0
	for element, rest := cutField(value[1:]); element != nil && length <= maxShortArrayLength; element, rest = cutField(rest) {
		length++
	}
	return 0 < length && length <= maxShortArrayLength
}

// FindDistinctElement returns one of the distinct elements of a value with ShortArrayFlag, among which null counts. It returns nil beyond the last.
func FindDistinctElement(array []byte, index int) (_ []byte, isLast bool) {
	distinct := make([][]byte, 0, maxShortArrayLength)
	for element, rest := cutField(array[1:]); element != nil && len(distinct) < index+2; element, rest = cutField(rest) {
		if !slices.ContainsFunc(distinct, func(other []byte) bool { return bytes.Equal(other, element) }) {
			distinct = append(distinct, element)
		}
	}
	if index >= len(distinct) {
		return nil, true
	}
	return distinct[index], len(distinct) == index+1
}

var fingerprintSeed = maphash.MakeSeed()

// ComputeFingerprint takes nil for an absent attribute.
func ComputeFingerprint(value []byte) Fingerprint {
	fingerprint := max(Fingerprint(maphash.Bytes(fingerprintSeed, value))&^(PlainScalarFlag|ShortArrayFlag), 2*PlainScalarFlag)
	if isShortArray(value) {
		return fingerprint | ShortArrayFlag
	} else if value == nil || value[0] == tagNull || value[0] == tagArray || mayBeTimestamp(value) {
		return fingerprint
	}
	return fingerprint | PlainScalarFlag
}

// HashGroup returns the hash by which a search groups the documents that have an encoded value. It is equal in all processes, and for
// all spellings of a timestamp. It is 0 without an element, and an array of one element counts as that.
func HashGroup(value []byte) (hash uint64) {
	var buffer instantBuffer
	for element := range ListElements(value) {
		hash = max(xxh3.HashSeed(normalizeScalar(element, &buffer), hash), 1)
	}
	return hash
}

// HashSingleGroup returns the hash by which a cursor remembers a document that is a group by itself. Its seed keeps it apart from HashGroup.
func HashSingleGroup(documentID []byte) uint64 { return max(xxh3.HashSeed(documentID, 1), 1) }
