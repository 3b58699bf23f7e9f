package segment

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"sort"

	"github.com/genswitch/genswitch/internal/engine/blockcache"
)

const (
	// termsPerBlock is the number of front-coded terms that a lookup scans at most.
	termsPerBlock = 16
	// termIndexEntrySize is the size of a block's sort prefix, offset and combined impact.
	termIndexEntrySize = 13
	// longLengthsMarker replaces the byte that packs an entry's two lengths if they do not fit in it.
	longLengthsMarker = 0xff
	maxTermLength     = 255
)

// Term locates a term's postings in one segment, and identifies the term within it.
type Term uint32

// getSortPrefix returns the first 8 bytes of term as an integer. Terms with different prefixes
// compare as their prefixes do.
func getSortPrefix(term []byte) uint64 {
	if cap(term) >= wordSize {
		unused := 8 * uint(wordSize-min(len(term), wordSize))
		return binary.BigEndian.Uint64(term[:wordSize]) >> unused << unused
	}
	var padded [wordSize]byte
	copy(padded[:], term)
	return binary.BigEndian.Uint64(padded[:])
}

// dictionary is a sorted sequence of terms in front-coded blocks.
type dictionary struct {
	blocks          *blockcache.File
	blockCount      int
	entries         []byte
	prefixes        []byte // sort prefix of each block's first term
	blockOffsets    []byte // into entries
	combinedImpacts []byte // the highest of each block
}

func parseDictionary(blocks *blockcache.File, entries, index []byte) dictionary {
	blockCount := len(index) / termIndexEntrySize
	return dictionary{blocks, blockCount, entries, index[:8*blockCount], index[8*blockCount : 12*blockCount], index[12*blockCount:]}
}

// readEntry decodes the entry at offset. Its term is the first sharedLength bytes of the previous
// term, followed by suffix. The postings of a block's first term are at postingsDelta, and those of
// any other are postingsDelta after the previous term's.
func (d *dictionary) readEntry(offset int) (sharedLength int, suffix []byte, postingsDelta Term, next int) {
	lengths := d.entries[offset]
	sharedLength, suffixLength := int(lengths>>4), int(lengths&15)
	offset++
	if lengths == longLengthsMarker {
		sharedLength, suffixLength = int(d.entries[offset]), int(d.entries[offset+1])
		offset += 2
	}
	delta, next := readUvarint(d.entries, offset+suffixLength)
	return sharedLength, d.entries[offset : offset+suffixLength], Term(delta), next
}

func (d *dictionary) getTermIndex() []byte { return d.prefixes[:d.blockCount*termIndexEntrySize] }

func (d *dictionary) getBlockEntries(block int) []byte {
	end := len(d.entries)
	if block+1 < d.blockCount {
		end = int(getUint32(d.blockOffsets, block+1))
	}
	return d.entries[getUint32(d.blockOffsets, block):end]
}

// requireBlock must precede reading the entries of block.
func (d *dictionary) requireBlock(block int) {
	if !d.blocks.IsResident() {
		d.blocks.Require(d.getBlockEntries(block))
	}
}

func (d *dictionary) getFirstTerm(block int) []byte {
	d.requireBlock(block)
	_, term, _, _ := d.readEntry(int(getUint32(d.blockOffsets, block)))
	return term
}

// searchPrefixes returns the last block whose sort prefix is below that of term, or else block 0.
func (d *dictionary) searchPrefixes(term []byte) int {
	prefix := getSortPrefix(term)
	return max(sort.Search(d.blockCount, func(block int) bool { return getUint64(d.prefixes, block) >= prefix })-1, 0)
}

// findBlock returns the last block whose first term is at most term, or else block 0. It is not
// before block first, and no later block has a lower sort prefix than term.
func (d *dictionary) findBlock(term []byte, first int) int {
	prefix := getSortPrefix(term)
	// Usually the next block has a higher prefix, so that one is compared first.
	low, high := first+1, d.blockCount
	for middle := low; low < high; middle = int(uint(low+high) >> 1) {
		isAtMost := false
		if getUint64(d.prefixes, middle) == prefix {
			isAtMost = bytes.Compare(d.getFirstTerm(middle), term) <= 0
		}
		if isAtMost {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low - 1
}

// findTerm returns the location of term, or NoTerm. firstBlock is as for findBlock.
func (s *Segment) findTerm(term []byte, firstBlock int) (location Term) {
	d := &s.dictionary
	if d.blockCount == 0 {
		return NoTerm
	}
	block := d.findBlock(term, firstBlock)
	d.requireBlock(block)
	// Every entry so far is below term, and the last one shares matchedLength bytes with it.
	matchedLength, offset := 0, int(getUint32(d.blockOffsets, block))
	for i := 0; i < termsPerBlock && offset < len(d.entries); i++ {
		sharedLength, suffix, delta, next := d.readEntry(offset)
		location, offset = location+delta, next
		if sharedLength > matchedLength {
			continue
		}
		if sharedLength < matchedLength {
			break
		}
		common := countCommonBytes(suffix, term[matchedLength:])
		matchedLength += common
		if matchedLength == len(term) && common == len(suffix) {
			if !d.blocks.IsResident() && i+1 < termsPerBlock && offset < len(d.entries) {
				// The next entry gives the term's size, so one disk read brings its header and what follows.
				_, _, size, _ := d.readEntry(offset)
				d.blocks.Prefetch(s.postings[location:][:min(size, maxTermPrefetchBytes)])
			}
			return location
		}
		if matchedLength == len(term) || common < len(suffix) && suffix[common] > term[matchedLength] {
			break
		}
	}
	return NoTerm
}

func countCommonBytes(left, right []byte) int {
	count := 0
	for count < len(left) && count < len(right) && left[count] == right[count] {
		count++
	}
	return count
}

// termIterator visits the terms of a dictionary in order.
type termIterator struct {
	dictionary *dictionary
	offset     int
	termCount  int // terms visited
	length     int
	buffer     [2 * maxTermLength]byte
	prefix     uint64
	location   Term
}

func (it *termIterator) getTerm() []byte { return it.buffer[:it.length] }

// advance moves to the next term, and reports whether there is one.
func (it *termIterator) advance() bool {
	if it.offset >= len(it.dictionary.entries) {
		return false
	}
	if it.termCount%termsPerBlock == 0 {
		it.location = 0
	}
	sharedLength, suffix, delta, next := it.dictionary.readEntry(it.offset)
	it.length = sharedLength + copy(it.buffer[sharedLength:], suffix)
	it.prefix = getSortPrefix(it.getTerm())
	it.location += delta
	it.offset = next
	it.termCount++
	return true
}

// dictionaryWriter accumulates a dictionary.
type dictionaryWriter struct {
	entries, prefixes, blockOffsets, combinedImpacts []byte
	termCount                                        int
	previous                                         []byte
	previousPrefix                                   uint64
	previousLocation                                 Term
}

func (w *dictionaryWriter) reset() {
	w.entries, w.prefixes, w.blockOffsets, w.termCount = w.entries[:0], w.prefixes[:0], w.blockOffsets[:0], 0
	w.combinedImpacts = w.combinedImpacts[:0]
}

// addTerm appends term, which must be above the previous one and at most maxTermLength bytes long.
func (w *dictionaryWriter) addTerm(term []byte, location Term, combinedImpact byte) {
	prefix := getSortPrefix(term)
	if w.termCount%termsPerBlock == 0 {
		w.prefixes = binary.LittleEndian.AppendUint64(w.prefixes, prefix)
		w.blockOffsets = binary.LittleEndian.AppendUint32(w.blockOffsets, uint32(len(w.entries)))
		w.previous, w.previousLocation, w.combinedImpacts = w.previous[:0], 0, append(w.combinedImpacts, 0)
	}
	w.combinedImpacts[w.termCount/termsPerBlock] = max(w.combinedImpacts[w.termCount/termsPerBlock], combinedImpact)
	sharedLength := min(bits.LeadingZeros64(prefix^w.previousPrefix)/8, len(w.previous), len(term))
	if sharedLength == wordSize {
		sharedLength += countCommonBytes(w.previous[wordSize:], term[wordSize:])
	}
	suffix, entries := term[sharedLength:], w.entries
	if sharedLength < 15 && len(suffix) < 16 {
		entries = append(entries, byte(sharedLength<<4|len(suffix)))
	} else {
		entries = append(entries, longLengthsMarker, byte(sharedLength), byte(len(suffix)))
	}
	w.entries = binary.AppendUvarint(append(entries, suffix...), uint64(location-w.previousLocation))
	w.previous, w.previousPrefix, w.previousLocation = append(w.previous[:0], term...), prefix, location
	w.termCount++
}
