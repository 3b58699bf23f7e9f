package listing

import (
	"bytes"
	"math"
	"math/bits"
	"slices"

	"github.com/bits-and-blooms/bitset"

	"github.com/genswitch/genswitch/internal/base/attribute"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/search"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
)

const (
	// maxKeyPartCount limits the columns of one sort. They cover the first 31 letters of a text.
	maxKeyPartCount = 8
	// The keys of up to minSelectedCount documents beyond the page cost less than a further column.
	minSelectedCount = 16
	// If a selection does not fill the page, as when its documents are in few groups, the next is selectionGrowth times larger.
	selectionGrowth = 8
)

// pageFiller offers a page the matches with the lowest keys. It is a radix selection: each column has a further part of the
// keys, and is read only for the documents that the earlier parts leave tied.
type pageFiller struct {
	*matchList
	page   *search.Page
	limit  int
	name   string
	order  attribute.SortOrder
	values catalog.AttributeReader
	ties   *[maxKeyPartCount]bitset.BitSet
	// afterKey is this attribute's part of the cursor's key, or nil.
	afterKey []byte
	// second, unless nil, orders the documents that this attribute leaves tied. Its firstKey is then their key.
	second              *pageFiller
	firstKey, joinedKey []byte
}

// newPageFiller returns the filler for the first attribute of a sort, or with an index of 1 for the second.
func (l *matchList) newPageFiller(sort *pb.Sort, index int, page *search.Page, limit int) *pageFiller {
	return &pageFiller{matchList: l, page: page, limit: limit, name: sort.Attribute, order: attribute.SortOrder{IsDescending: sort.Descending},
		values: l.Documents.NewAttributeReader(sort.Attribute), ties: &l.tiesByKey[index]}
}

// fillPage is search.Options.FillPage. It overwrites l.matches.
func (l *matchList) fillPage(page search.Page, limit int) error {
	sort := l.Request.Sort
	if sort == nil {
		page.OfferTies(nil, &l.matches)
		return nil
	}
	f := l.newPageFiller(sort, 0, &page, limit)
	if f.afterKey = l.Request.After.GetSortKey(); sort.Then != nil {
		f.second = l.newPageFiller(sort.Then, 1, &page, limit)
		f.afterKey, f.second.afterKey = attribute.SplitSortKeys(f.afterKey)
	}
	f.offerInOrder(&l.matches, 0, f.afterKey)
	return l.err
}

func (f *pageFiller) buildKey(ordinal uint) []byte {
	return f.order.BuildKey(f.values.GetValue(catalog.Ordinal(ordinal)))
}

// completeKey returns the key of a hit for that of f's attribute. It is valid until the next call.
func (f *pageFiller) completeKey(key []byte) []byte {
	if f.firstKey == nil {
		return key
	}
	f.joinedKey = attribute.JoinSortKeys(f.joinedKey[:0], f.firstKey, key)
	return f.joinedKey
}

// offerTies offers documents that all have key, and overwrites them.
func (f *pageFiller) offerTies(key []byte, documents *bitset.BitSet) {
	if f.second == nil {
		f.page.OfferTies(f.completeKey(key), documents)
	} else if f.second.firstKey = key; bytes.Equal(key, f.afterKey) {
		f.second.offerInOrder(documents, 0, f.second.afterKey)
	} else if bytes.Compare(key, f.afterKey) > 0 {
		f.second.offerInOrder(documents, 0, nil)
	}
}

// offerInOrder offers documents until the page is full, and overwrites them. Their keys, and afterKey unless that is nil, are equal before partIndex.
func (f *pageFiller) offerInOrder(documents *bitset.BitSet, partIndex int, afterKey []byte) {
	if int(documents.Count()) <= f.limit+minSelectedCount {
		f.offerEach(documents.AppendTo(nil))
		return
	} else if key := f.findCommonKey(documents, partIndex); key != nil {
		f.offerTies(key, documents)
		return
	} else if partIndex == maxKeyPartCount {
		f.offerEach(documents.AppendTo(nil))
		return
	}
	parts, partOrder, ties := newKeyColumn(f.Documents, f.name, &f.order, partIndex), f.order.GetPartOrder(partIndex), &f.ties[partIndex]
	if afterKey != nil {
		f.removeUpTo(parts, partOrder, partOrder.GetRank(f.order.CutKeyPart(afterKey, partIndex)), documents, ties)
		f.offerInOrder(ties, partIndex+1, afterKey)
	}
	for count := f.limit; !f.page.IsFull() && f.err == nil && documents.Any(); count *= selectionGrowth {
		if count > selectionGrowth*f.limit && f.Request.GroupBy != "" {
			f.removeKnownGroups(documents)
		}
		f.removeUpTo(parts, partOrder, f.selectRank(parts, partOrder, documents, count), documents, ties)
		f.offerEach(f.undecided.AppendTo(nil))
		f.offerInOrder(ties, partIndex+1, nil)
	}
}

// removeKnownGroups removes the documents whose groups have a hit. Their keys must be above all that have been offered.
func (f *pageFiller) removeKnownGroups(documents *bitset.BitSet) {
	f.table.reset(math.MaxInt)
	for _, group := range f.page.ListGroups() {
		f.table.addEntry(tableEntry{hash: group})
	}
	for block := range f.readColumn(newGroupColumn(f.Documents, f.Request.GroupBy), documents) {
		for i, word := range block.words {
			_, _, block.words[i] = findVerdicts(&f.table, block.getCells(i), word)
		}
	}
}

// findCommonKey returns the key of documents, whose keys are equal before partIndex, if it is evident that they all have one.
func (f *pageFiller) findCommonKey(documents *bitset.BitSet, partIndex int) []byte {
	if partIndex == 0 {
		return nil
	}
	first, _ := documents.NextSet(0)
	value := f.values.GetValue(catalog.Ordinal(first))
	fingerprint, key := uint64(attribute.ComputeFingerprint(value)), f.order.BuildKey(value)
	if len(key) <= partIndex*attribute.KeyPrefixBytes {
		return key
	}
	for block := range f.readColumn(newFingerprintColumn(f.Documents, f.name), documents) {
		for i, word := range block.words {
			if _, equal := compareRanks(attribute.PartOrder{}, fingerprint, block.getCells(i), word); equal != word {
				return nil
			}
		}
	}
	return key
}

func (f *pageFiller) offerEach(ordinals []uint) {
	for i := 0; i < len(ordinals) && f.err == nil; i++ {
		last, key := f, f.buildKey(ordinals[i])
		if f.second != nil {
			last, f.second.firstKey, key = f.second, key, f.second.buildKey(ordinals[i])
		}
		f.page.OfferDocument(last.completeKey(key), search.Ordinal(ordinals[i]))
		f.addDocumentWork(catalog.Ordinal(ordinals[i]))
	}
}

// selectRank returns the lowest rank that count of documents do not exceed.
func (f *pageFiller) selectRank(parts column, order attribute.PartOrder, documents *bitset.BitSet, count int) uint64 {
	// Dates often rise with the ordinal. Without a cutoff from the last documents, each would be the newest so far.
	const tailShare = 32
	tail := &f.undecided
	documents.CopyFull(tail)
	clear(tail.Words()[:len(tail.Words())*(tailShare-1)/tailShare])
	return f.lowerCutoff(parts, order, documents, count, f.lowerCutoff(parts, order, tail, count, math.MaxUint64))
}

// lowerCutoff is selectRank, but returns at most cutoff.
func (f *pageFiller) lowerCutoff(parts column, order attribute.PartOrder, documents *bitset.BitSet, count int, cutoff uint64) uint64 {
	var lowest []uint64
	truncateLowest := func() {
		slices.Sort(lowest)
		lowest, cutoff = lowest[:count], lowest[count-1]
	}
	for block := range f.readColumn(parts, documents) {
		for i, word := range block.words {
			cells := block.getCells(i)
			for word, _ = compareRanks(order, cutoff, cells, word); word != 0; word &= word - 1 {
				lowest = append(lowest, order.GetRank(cells[getLowestBit(word)]))
			}
			if len(lowest) >= 2*count {
				truncateLowest()
			}
		}
	}
	if len(lowest) >= count {
		truncateLowest()
	}
	return cutoff
}

// removeUpTo moves the documents below rank to f.undecided, and those that have it to ties.
func (f *pageFiller) removeUpTo(parts column, order attribute.PartOrder, rank uint64, documents, ties *bitset.BitSet) {
	documents.CopyFull(ties)
	documents.CopyFull(&f.undecided)
	for block := range f.readColumn(parts, documents) {
		below, equal := f.undecided.Words()[block.first/64:], ties.Words()[block.first/64:]
		for i, word := range block.words {
			below[i], equal[i] = compareRanks(order, rank, block.getCells(i), word)
			block.words[i] &^= below[i] | equal[i]
		}
	}
}

// compareRanks returns the documents of word whose cells are below rank, and those whose cells have it.
func compareRanks(order attribute.PartOrder, rank uint64, cells *[64]uint64, word uint64) (below, equal uint64) {
	for ; word != 0; word &= word - 1 {
		difference, isBelow := bits.Sub64(order.GetRank(cells[getLowestBit(word)]), rank, 0)
		_, isEqual := bits.Sub64(difference, 1, 0)
		below, equal = below|word&-word&-isBelow, equal|word&-word&-isEqual
	}
	return below, equal
}
