package listing

import (
	"iter"
	"math/bits"
	"sync"
	"unsafe"

	"github.com/bits-and-blooms/bitset"
	"github.com/maypok86/otter/v2"

	"github.com/genswitch/genswitch/internal/base/attribute"
	"github.com/genswitch/genswitch/internal/engine/segment"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
)

const (
	// An organization with fewer than minCachedDocuments has no cached columns.
	minCachedDocuments = 256
	// Computing fewer than minCachedCells cells of a block costs less than finding it in the cache and bringing it up to date.
	minCachedCells = 8
	// The processor's own prefetcher does not follow the reads of up to maxPrefetchedCells cells of a block.
	maxPrefetchedCells = 512
	wordsPerBlock      = catalog.BlockSize / 64
	// workPerPayloadByte is in the units of search.Lookup.AddWork, of which reading a cached cell takes one.
	workPerPayloadByte = 2
)

// ColumnCache holds the recently used blocks of columns. It is safe for concurrent use.
type ColumnCache struct {
	blocks *otter.Cache[blockKey, *cachedBlock]
}

type blockKey struct {
	columnKey
	tableID    uint64
	blockIndex int
}

// cachedBlock has the cells that searches have computed in one block of a column. Each reader moves it to its own view,
// which is seldom more than a few writes away.
type cachedBlock struct {
	mutex    sync.Mutex
	validity catalog.Validity
	// The length of cells is constant, and below catalog.BlockSize only in a small organization.
	cells []uint64
}

func (b *cachedBlock) lockAtView(view *catalog.View, blockIndex int) {
	b.mutex.Lock()
	b.validity.Synchronize(view, blockIndex)
}

// NewColumnCache returns a cache of maxBytes.
func NewColumnCache(maxBytes uint64) *ColumnCache {
	return &ColumnCache{otter.Must(&otter.Options[blockKey, *cachedBlock]{
		MaximumWeight: maxBytes,
		Weigher: func(key blockKey, block *cachedBlock) uint32 {
			return uint32(int(unsafe.Sizeof(*block)) + len(key.attribute) + 8*len(block.cells))
		},
		Executor: func(maintain func()) { maintain() },
	})}
}

// getBlock returns a block of at least cellCount cells.
func (c *ColumnCache) getBlock(key blockKey, cellCount int) *cachedBlock {
	block, _ := c.blocks.GetIfPresent(key)
	if block == nil || len(block.cells) < cellCount {
		block = &cachedBlock{cells: make([]uint64, min(1<<bits.Len(uint(key.blockIndex*catalog.BlockSize+cellCount)), catalog.BlockSize))}
		c.blocks.Set(key, block)
	}
	return block
}

// columnBlock is the part of a column and of a set of documents that starts at the ordinal first.
type columnBlock struct {
	first catalog.Ordinal
	// words aliases the set. Only the cells of its documents are valid.
	words, cells []uint64
}

// prefetchCells starts loading the cells of b's documents, each of which would otherwise be a cache miss of its own.
func (b *columnBlock) prefetchCells() {
	var buffer [maxPrefetchedCells]uint32
	offsets := buffer[:0]
	for i, word := range b.words {
		for ; word != 0; word &= word - 1 {
			offsets = append(offsets, uint32(64*i)+uint32(getLowestBit(word)))
		}
	}
	segment.PrefetchElements(b.cells, offsets)
}

func (b columnBlock) findMaxCell() (maxCell uint64) {
	for i, word := range b.words {
		for cells := b.getCells(i); word != 0; word &= word - 1 {
			maxCell = max(maxCell, cells[getLowestBit(word)])
		}
	}
	return maxCell
}

// findFlagged returns the documents of b whose cells have attribute.ShortArrayFlag, or furtherElementFlag, which is the same bit.
func (b *columnBlock) findFlagged() (flagged [wordsPerBlock]uint64) {
	for i, word := range b.words {
		var found uint64
		for cells := b.getCells(i); word != 0; word &= word - 1 {
			found |= word & -word & -(cells[getLowestBit(word)] / uint64(attribute.ShortArrayFlag))
		}
		flagged[i] = found
	}
	return flagged
}

// moveFlagged moves the result of findFlagged from b to documents.
func (b *columnBlock) moveFlagged(documents *bitset.BitSet) {
	flagged, words := b.findFlagged(), documents.Words()[b.first/64:]
	for i := range b.words {
		words[i], b.words[i] = flagged[i], b.words[i]&^flagged[i]
	}
}

// getCells returns the cells of one of b.words.
func (b *columnBlock) getCells(wordIndex int) *[64]uint64 {
	return (*[64]uint64)(b.cells[64*wordIndex:])
}

func (b *columnBlock) getOrdinal(wordIndex int, bit uint) catalog.Ordinal {
	return b.first + catalog.Ordinal(64*wordIndex) + catalog.Ordinal(bit)
}

// getLowestBit takes a word that is not 0.
func getLowestBit(word uint64) uint { return uint(bits.TrailingZeros64(word)) % 64 }

// columnReader reads the columns of one view.
type columnReader struct {
	cache   *ColumnCache
	view    *catalog.View
	addWork func(int) error
	// err is the first error of addWork. From then on, columns have no blocks.
	err error
	// The body of a loop over readColumn, which must not wait, adds its work to blockWork.
	blockWork int

	missing      []catalog.Ordinal
	privateCells [catalog.BlockSize]uint64
}

func (r *columnReader) resetReader(cache *ColumnCache, view *catalog.View, addWork func(int) error) {
	r.cache, r.view, r.addWork, r.err, r.blockWork = cache, view, addWork, nil, 0
}

// readColumn yields the blocks of a column that have some of documents. The loop's body may remove documents. It
// holds the block's lock, and so must not read another column or wait.
func (r *columnReader) readColumn(c column, documents *bitset.BitSet) iter.Seq[columnBlock] {
	return func(yield func(columnBlock) bool) {
		words := documents.Words()
		for index := 0; index*wordsPerBlock < len(words) && r.err == nil; index++ {
			block := columnBlock{first: catalog.Ordinal(index * catalog.BlockSize), words: words[index*wordsPerBlock : min((index+1)*wordsPerBlock, len(words))]}
			count := int(bitset.From(block.words).Count())
			if count == 0 {
				continue
			} else if !r.yieldBlock(c, block, count, yield) {
				return
			}
			r.err, r.blockWork = r.addWork(count+r.blockWork), 0
		}
	}
}

func (r *columnReader) yieldBlock(c column, block columnBlock, documentCount int, yield func(columnBlock) bool) bool {
	var validWords [wordsPerBlock]uint64
	var cached *cachedBlock
	index := int(block.first / catalog.BlockSize)
	if documentCount >= minCachedCells && r.view.GetOrdinalCount() >= minCachedDocuments {
		cached = r.cache.getBlock(blockKey{c.columnKey, r.view.GetTableID(), index}, 64*len(block.words))
		cached.lockAtView(r.view, index)
		if bitset.From(cached.validity.Words[:]).IsSuperSet(bitset.From(block.words)) {
			defer cached.mutex.Unlock()
			if block.cells = cached.cells; documentCount <= maxPrefetchedCells {
				block.prefetchCells()
			}
			return yield(block)
		}
		// Computing cells passes checkpoints, which may wait, so it happens in a copy.
		validWords = cached.validity.Words
		copy(r.privateCells[:], cached.cells)
		cached.mutex.Unlock()
	}
	block.cells = r.privateCells[:]
	if r.computeCells(c, block, &validWords); r.err != nil {
		return false
	}
	if cached != nil {
		cached.lockAtView(r.view, index)
		for _, ordinal := range r.missing {
			offset := ordinal - block.first
			cached.cells[offset] = block.cells[offset]
			cached.validity.Words[offset/64] |= 1 << (offset % 64)
		}
		cached.mutex.Unlock()
	}
	return yield(block)
}

// computeCells sets r.missing to the documents of block that are not in validWords, and computes their cells.
func (r *columnReader) computeCells(c column, block columnBlock, validWords *[wordsPerBlock]uint64) {
	r.missing = r.missing[:0]
	for i, word := range block.words {
		for word &^= validWords[i]; word != 0; word &= word - 1 {
			r.missing = append(r.missing, block.getOrdinal(i, getLowestBit(word)))
		}
	}
	catalog.PrefetchDocuments(r.view, r.missing)
	for i := 0; i < len(r.missing) && r.err == nil; i++ {
		block.cells[r.missing[i]-block.first] = c.computeCell(r.missing[i])
		r.addDocumentWork(r.missing[i])
	}
}

// addDocumentWork counts the decoding of a document's entry.
func (r *columnReader) addDocumentWork(ordinal catalog.Ordinal) {
	r.err = r.addWork(workPerPayloadByte * r.view.GetPayloadSize(ordinal))
}
