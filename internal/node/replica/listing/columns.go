package listing

import (
	"github.com/genswitch/genswitch/internal/base/attribute"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
)

// column has a cell of 64 bits for each ordinal. A cell depends only on the column's key and on that document's entry in the catalog.
type column struct {
	columnKey
	computeCell func(catalog.Ordinal) uint64
}

type columnKey struct {
	kind      columnKind
	attribute string
	// partIndex selects a part of the sort keys, or an element.
	partIndex int
}

type columnKind int

const (
	aclClassColumn columnKind = iota
	sectionRulesColumn
	writeTimestampColumn
	fingerprintColumn
	elementColumn
	groupColumn
	ascendingKeyColumn
	descendingKeyColumn
)

func newACLClassColumn(view *catalog.View) column {
	return column{columnKey{kind: aclClassColumn}, view.HashACLClass}
}

func newWriteTimestampColumn(view *catalog.View) column {
	return column{columnKey{kind: writeTimestampColumn}, func(ordinal catalog.Ordinal) uint64 {
		return uint64(view.GetDocument(ordinal).WriteTimestamp)
	}}
}

func newAttributeColumn(view *catalog.View, key columnKey, convertValue func([]byte) uint64) column {
	reader := view.NewAttributeReader(key.attribute)
	return column{key, func(ordinal catalog.Ordinal) uint64 { return convertValue(reader.GetValue(ordinal)) }}
}

func newFingerprintColumn(view *catalog.View, name string) column {
	return newAttributeColumn(view, columnKey{kind: fingerprintColumn, attribute: name},
		func(value []byte) uint64 { return uint64(attribute.ComputeFingerprint(value)) })
}

// furtherElementFlag is set in the cell of an element that is not the last. No scalar has that bit of a fingerprint.
const furtherElementFlag = attribute.ShortArrayFlag

// newElementColumn returns the fingerprint of one of the distinct elements of each short array. Those repeat far more than whole arrays do.
func newElementColumn(view *catalog.View, name string, index int) column {
	return newAttributeColumn(view, columnKey{elementColumn, name, index}, func(value []byte) uint64 {
		element, isLast := attribute.FindDistinctElement(value, index)
		if isLast {
			return uint64(attribute.ComputeFingerprint(element))
		}
		return uint64(attribute.ComputeFingerprint(element) | furtherElementFlag)
	})
}

func newGroupColumn(view *catalog.View, name string) column {
	return newAttributeColumn(view, columnKey{kind: groupColumn, attribute: name}, attribute.HashGroup)
}

func newKeyColumn(view *catalog.View, name string, order *attribute.SortOrder, partIndex int) column {
	key := columnKey{ascendingKeyColumn, name, partIndex}
	if order.IsDescending {
		key.kind = descendingKeyColumn
	}
	return newAttributeColumn(view, key, func(value []byte) uint64 { return order.BuildKeyPart(value, partIndex) })
}

// newPrefixColumn returns the attribute.KeyPrefix of each value. Ranges share it with the usual order of a list, the newest first.
func newPrefixColumn(view *catalog.View, name string) column {
	return newKeyColumn(view, name, &attribute.SortOrder{IsDescending: true}, 0)
}
