// Package fieldindex matches a query against the attributes that a scheme lists as fields.
//
// The distinct elements of an attribute's values are the documents of a small search.Index, so they are analyzed once,
// and match by the same code as a body. A table leads from each element to the documents that have it.
package fieldindex

import (
	"slices"

	"github.com/genswitch/genswitch/internal/base/attribute"
	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/engine/search"
	"github.com/genswitch/genswitch/internal/engine/segment"
)

// A distinct value, and a distinct element with its row in a segment, take about these bytes besides their text.
const valueOverheadBytes, elementOverheadBytes = 80, 160

// ElementID numbers the distinct elements of an Index. It is their ordinal in Elements.View.
type ElementID = search.Ordinal

// Elements are those that an Index has had up to some time. They are immutable.
type Elements struct {
	View *search.View
	// Encoded is indexed by ElementID.
	Encoded [][]byte
}

// Index has the values of one attribute. It never forgets an element, and is not safe for concurrent use.
type Index struct {
	scheme *analysis.Scheme
	// texts has the first indexedCount of elements.
	texts        *search.Index
	indexedCount int
	elements     [][]byte
	elementIDs   map[string]ElementID
	// ordinalsByElement has the current documents of each element, in increasing order.
	ordinalsByElement [][]search.Ordinal
	// A value's ID indexes elementsByValue, and is 0 for a document without the attribute.
	valueIDs        map[string]uint32
	elementsByValue [][]ElementID
	valuesByOrdinal []uint32

	byteCount int
}

// NewIndex returns an empty Index for the analyzer of scheme.
func NewIndex(scheme *analysis.Scheme) *Index {
	return &Index{
		scheme: &analysis.Scheme{Analyzer: scheme.Analyzer, Chunker: analysis.ChunkerConfig{Type: analysis.ChunkerDocument}, Scorer: scheme.Scorer},
		texts:  search.NewIndex(), elementIDs: map[string]ElementID{}, valueIDs: map[string]uint32{"": 0}, elementsByValue: [][]ElementID{nil},
	}
}

// GetOrdinalCount returns a number above every ordinal that has had a value.
func (x *Index) GetOrdinalCount() int { return len(x.valuesByOrdinal) }

// CountValues returns the number of distinct values that documents have or have had.
func (x *Index) CountValues() int { return len(x.elementsByValue) - 1 }

// EstimateBytes returns about the memory of x.
func (x *Index) EstimateBytes() int { return x.byteCount + 4*len(x.valuesByOrdinal) }

// SetValue replaces a document's encoded value, which is nil if it has none. It does not retain value.
func (x *Index) SetValue(ordinal search.Ordinal, value []byte) {
	if missingCount := int(ordinal) + 1 - len(x.valuesByOrdinal); missingCount > 0 && value == nil {
		return
	} else if missingCount > 0 {
		x.valuesByOrdinal = append(x.valuesByOrdinal, make([]uint32, missingCount)...)
	}
	previous, next := x.valuesByOrdinal[ordinal], x.internValue(value)
	if x.valuesByOrdinal[ordinal] = next; previous == next {
		return
	}
	for _, id := range x.elementsByValue[previous] {
		index, _ := slices.BinarySearch(x.ordinalsByElement[id], ordinal)
		x.ordinalsByElement[id] = slices.Delete(x.ordinalsByElement[id], index, index+1)
	}
	for _, id := range x.elementsByValue[next] {
		index, _ := slices.BinarySearch(x.ordinalsByElement[id], ordinal)
		x.ordinalsByElement[id] = slices.Insert(x.ordinalsByElement[id], index, ordinal)
	}
	x.byteCount += 4 * (len(x.elementsByValue[next]) - len(x.elementsByValue[previous]))
}

func (x *Index) internValue(value []byte) uint32 {
	if id, exists := x.valueIDs[string(value)]; exists {
		return id
	}
	var ids []ElementID
	for element := range attribute.ListElements(value) {
		id, exists := x.elementIDs[string(element)]
		if !exists {
			id = ElementID(len(x.elements))
			x.elementIDs[string(element)], x.elements, x.ordinalsByElement = id, append(x.elements, slices.Clone(element)), append(x.ordinalsByElement, nil)
			x.byteCount += elementOverheadBytes + 3*len(element)
		}
		ids = append(ids, id)
	}
	slices.Sort(ids)
	x.valueIDs[string(value)], x.elementsByValue = uint32(len(x.elementsByValue)), append(x.elementsByValue, slices.Compact(ids))
	x.byteCount += valueOverheadBytes + len(value) + 4*len(ids)
	return uint32(len(x.elementsByValue) - 1)
}

// GetElements analyzes the new elements, and runs the merges that are due.
func (x *Index) GetElements() (Elements, error) {
	if x.indexedCount < len(x.elements) {
		builder, ids := segment.NewBuilder(x.scheme), make([]ElementID, 0, len(x.elements)-x.indexedCount)
		for ; x.indexedCount < len(x.elements); x.indexedCount++ {
			builder.Add(segment.Document{TextTimestamp: 1, Body: attribute.FormatText(x.elements[x.indexedCount]), ContentType: document.PlainText})
			ids = append(ids, ElementID(x.indexedCount))
		}
		x.texts.Add(builder.Finish(), ids)
	}
	for merge := x.texts.PlanMerge(); merge != nil; merge = x.texts.PlanMerge() {
		err := merge.Run()
		if x.texts.FinishMerge(merge); err != nil {
			return Elements{}, err
		}
	}
	return Elements{x.texts.GetView(), x.elements}, nil
}

// ListOrdinals returns the documents of each of ids, one element after another.
func (x *Index) ListOrdinals(ids []ElementID) (ordinals []search.Ordinal, _ error) {
	for _, id := range ids {
		ordinals = append(ordinals, x.ordinalsByElement[id]...)
	}
	return ordinals, nil
}
