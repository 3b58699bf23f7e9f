package attribute

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
)

const (
	// MaxFacetValues and maxFacetBytes limit the distinct values of one attribute among the matches of a search.
	MaxFacetValues = 10_000
	maxFacetBytes  = 1 << 20
)

// Facet counts the documents that have each value of one attribute. An array counts as its distinct elements, and null as no value.
type Facet struct {
	name       string
	indexes    map[string]int
	counts     []valueCount
	valueBytes int    // without the tag of each value
	addedCount uint64 // calls of AddValue
}

// valueCount is an encoded scalar and the number of documents that have it.
type valueCount struct {
	value []byte
	count uint64
	// lastAdded is the Facet's addedCount when count last rose.
	lastAdded uint64
}

// NewFacet returns the empty Facet of an attribute.
func NewFacet(name string) *Facet { return &Facet{name: name, indexes: map[string]int{}} }

func (f *Facet) isOverLimit() bool {
	return len(f.counts) > MaxFacetValues || f.valueBytes > maxFacetBytes
}

func (f *Facet) findCount(value []byte) *valueCount {
	index, found := f.indexes[string(value)]
	if !found {
		index, f.indexes[string(value)] = len(f.counts), len(f.counts)
		f.counts, f.valueBytes = append(f.counts, valueCount{value: bytes.Clone(value)}), f.valueBytes+len(value)-1
	}
	return &f.counts[index]
}

// AddValue counts documentCount documents with one encoded value, which is nil for an absent attribute.
func (f *Facet) AddValue(value []byte, documentCount uint64) {
	f.addedCount++
	for element := range ListElements(value) {
		if f.isOverLimit() {
			break
		}
		if counted := f.findCount(element); counted.lastAdded != f.addedCount {
			counted.count, counted.lastAdded = counted.count+documentCount, f.addedCount
		}
	}
}

// AddCounts adds the counts of a disjoint set of documents.
func (f *Facet) AddCounts(other *pb.Facet) {
	for i := 0; i < len(other.Values) && !f.isOverLimit(); i++ {
		f.findCount(other.Values[i]).count += other.Counts[i]
	}
}

// Encode returns all counts. Errors are *apierror.Error.
func (f *Facet) Encode() (*pb.Facet, error) {
	if len(f.counts) > MaxFacetValues {
		return nil, apierror.New(apierror.InvalidRequest, "facets: the matches have over %d distinct values of %q", MaxFacetValues, f.name)
	} else if f.valueBytes > maxFacetBytes {
		return nil, apierror.New(apierror.TooLarge, "facets: the distinct values of %q in the matches exceed %d bytes", f.name, maxFacetBytes)
	}
	encoded := &pb.Facet{}
	for _, counted := range slices.SortedFunc(slices.Values(f.counts), func(left, right valueCount) int {
		return cmp.Or(cmp.Compare(right.count, left.count), bytes.Compare(left.value, right.value))
	}) {
		encoded.Values, encoded.Counts = append(encoded.Values, counted.value), append(encoded.Counts, counted.count)
	}
	return encoded, nil
}

// FormatScalar returns the JSON of a facet's value.
func FormatScalar(value []byte) ([]byte, error) { return appendScalarJSON(nil, value) }
