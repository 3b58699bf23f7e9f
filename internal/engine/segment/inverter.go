package segment

import (
	"slices"

	"github.com/genswitch/genswitch/internal/engine/analysis"
)

// An occurrence is a token or variant, as its TermID plus a signed skip in the bits from termBits on. The skip is the
// number of positions between the previous occurrence and this one, so it is 0 for most tokens and -1 for a variant.
type occurrence = analysis.TermID

const (
	termBits     = 26
	termMask     = 1<<termBits - 1
	maxTermCount = termMask
	maxSkip      = 1<<(31-termBits) - 1
	variantSkip  = ^occurrence(termMask)
	// fillerOccurrence has no term. It bridges maxSkip+1 positions of a longer skip.
	fillerOccurrence = occurrence(maxSkip<<termBits | termMask)
	// occurrencesPerBlock is the capacity beyond which a batch adds a block. Growing one slice would touch four times the memory.
	occurrencesPerBlock = 1 << 18
	// occurrencesPerStep are grouped in about 10 µs.
	occurrencesPerStep = 4096
	// For each positionsPerHeadroom positions, one unused element precedes them, so that postings can overwrite them from the start.
	positionsPerHeadroom = 8
)

// getCountIndex returns the index of an occurrence's term in inverter.counts, which is 0 for fillerOccurrence.
func getCountIndex(o occurrence) int { return int((o + 1) & termMask) }

// inverter groups the positions of a batch by term, with a counting sort.
type inverter struct {
	// The occurrences, in text order, are those of fullBlocks and then occurrences. The capacity of fullBlocks holds spare blocks.
	fullBlocks               [][]occurrence
	occurrences              []occurrence
	fullBlockOccurrenceCount int
	nextPosition             uint32 // after the last occurrence
	// counts has the occurrences of each term, and later its next index in positions. It is zero between batches.
	counts    []uint32
	terms     []analysis.TermID
	positions []uint32
	// onStep, unless it is nil, is Builder.SetStepHook's.
	onStep func()
}

func (v *inverter) finishStep() {
	if v.onStep != nil {
		v.onStep()
	}
}

// addField appends the tokens of field, each followed by its variants. start is added to their positions.
func (v *inverter) addField(field *analysis.Field, start uint32) {
	tokenCount := len(field.Terms)
	if tokenCount == 0 {
		return
	}
	if count := len(v.occurrences); count+tokenCount+len(field.Variants) > cap(v.occurrences) && count >= occurrencesPerBlock/4 {
		v.startBlock()
	}
	if int(field.Positions[tokenCount-1]) != tokenCount-1 {
		v.addFieldWithGaps(field, start)
		return
	}
	skip := v.skipTo(start)
	offset := len(v.occurrences)
	v.occurrences = resize(v.occurrences, offset+tokenCount+len(field.Variants))
	if added := v.occurrences[offset:]; len(field.Variants) == 0 {
		copy(added, field.Terms)
	} else {
		interleaveVariants(added, field.Terms, field.Variants)
	}
	v.occurrences[offset] |= skip
	v.nextPosition = start + uint32(tokenCount)
}

// addSection appends occurrences of field, at their positions less firstPosition.
func (v *inverter) addSection(field *analysis.Field, occurrences []analysis.FieldVariant, firstPosition uint32) {
	for _, next := range occurrences {
		position, skip := field.Positions[next.TokenIndex]-firstPosition, variantSkip
		if position >= v.nextPosition {
			skip = v.skipTo(position)
		}
		v.occurrences, v.nextPosition = append(v.occurrences, next.Term|skip), position+1
	}
}

func (v *inverter) startBlock() {
	v.fullBlockOccurrenceCount += len(v.occurrences)
	v.fullBlocks = resize(v.fullBlocks, len(v.fullBlocks)+1)
	spare := &v.fullBlocks[len(v.fullBlocks)-1]
	*spare, v.occurrences = v.occurrences, slices.Grow((*spare)[:0], occurrencesPerBlock)
}

func (v *inverter) getOccurrenceCount() int { return v.fullBlockOccurrenceCount + len(v.occurrences) }

func (v *inverter) addFieldWithGaps(field *analysis.Field, start uint32) {
	variants := field.Variants
	for i, term := range field.Terms {
		skip := v.skipTo(start + field.Positions[i])
		v.occurrences, v.nextPosition = append(v.occurrences, term|skip), start+field.Positions[i]+1
		for ; len(variants) > 0 && int(variants[0].TokenIndex) == i; variants = variants[1:] {
			v.occurrences = append(v.occurrences, variants[0].Term|variantSkip)
		}
	}
}

// skipTo returns the skip bits of the next occurrence, which is at position.
func (v *inverter) skipTo(position uint32) occurrence {
	for ; position-v.nextPosition > maxSkip; v.nextPosition += maxSkip + 1 {
		v.occurrences = append(v.occurrences, fillerOccurrence)
	}
	return occurrence(position-v.nextPosition) << termBits
}

// interleaveVariants writes terms to output, each followed by its variants.
func interleaveVariants(output []occurrence, terms []analysis.TermID, variants []analysis.FieldVariant) {
	const step = 16
	first := 0
	for i, variant := range variants {
		// A copy of a fixed size has no branch to mispredict. The following ones overwrite its excess.
		end := int(variant.TokenIndex) + 1
		if end-first <= step && first+step <= len(terms) {
			copied := [step]occurrence(terms[first : first+step])
			*(*[step]occurrence)(output[first+i : first+i+step]) = copied
		} else {
			copy(output[first+i:], terms[first:end])
		}
		output[end+i], first = variant.Term|variantSkip, end
	}
	copy(output[first+len(variants):], terms[first:])
}

// countTerms returns the distinct terms of the batch, which are less than termCount.
func (v *inverter) countTerms(termCount int) []analysis.TermID {
	v.counts = resize(v.counts, termCount+1)
	counts, distinctCount := v.counts, 0
	if len(v.fullBlocks) > 0 || len(v.occurrences) >= termCount {
		for _, block := range v.fullBlocks {
			countOccurrences(block, counts)
			v.finishStep()
		}
		countOccurrences(v.occurrences, counts)
		v.terms = resize(v.terms[:0], termCount)
		for term, count := range counts[1:] {
			v.terms[distinctCount] = analysis.TermID(term)
			distinctCount += int(-count >> 31)
		}
		return v.terms[:distinctCount]
	}
	v.terms, counts[0] = resize(v.terms[:0], len(v.occurrences)), 1
	for _, current := range v.occurrences {
		count := &counts[getCountIndex(current)]
		v.terms[distinctCount] = current & termMask
		distinctCount += int((*count - 1) >> 31) // keeps the term if it is new, without a branch
		*count++
	}
	return v.terms[:distinctCount]
}

func countOccurrencesPortable(occurrences []occurrence, counts []uint32) {
	for _, current := range occurrences {
		counts[getCountIndex(current)]++
	}
}

// groupPositions returns the increasing positions of each of terms in turn, and empties the batch. terms is a
// permutation of the result of countTerms. The caller must then call takeEnd for each.
func (v *inverter) groupPositions(terms []analysis.TermID) []uint32 {
	counts, offset := v.counts, uint32(0)
	for _, term := range terms {
		count := &counts[getCountIndex(term)]
		*count, offset = offset, offset+*count
	}
	counts[0] = offset
	count := v.getOccurrenceCount()
	headroom := count / positionsPerHeadroom
	if headroom+count > len(v.positions) {
		v.positions = make([]uint32, headroom+count+count/8)
	}
	positions := v.positions[headroom:]
	position := ^uint32(0)
	for _, block := range v.fullBlocks {
		position = v.groupBlock(block, positions, position)
	}
	v.groupBlock(v.occurrences, positions, position)
	counts[0], v.occurrences, v.nextPosition = 0, v.occurrences[:0], 0
	v.fullBlocks, v.fullBlockOccurrenceCount = v.fullBlocks[:0], 0
	return positions
}

// groupBlock takes the position before block, and returns its last one.
func (v *inverter) groupBlock(block []occurrence, positions []uint32, position uint32) uint32 {
	for len(block) > 0 {
		length := min(len(block), occurrencesPerStep) // slices.Chunk would clip the capacity, which the kernel reads ahead into.
		position, block = scatterPositions(block[:length], v.counts, positions, position), block[length:]
		v.finishStep()
	}
	return position
}

// scatterPositionsPortable writes the position of each occurrence to the next index of its term, and advances that in counts.
// It takes the position before the occurrences, and returns the last.
func scatterPositionsPortable(occurrences []occurrence, counts, positions []uint32, position uint32) uint32 {
	var indexes [512]uint32
	for part := range slices.Chunk(occurrences, len(indexes)) {
		// In one loop, each store that misses the CPU cache would delay the following ones.
		for i, current := range part {
			index := &counts[getCountIndex(current)]
			indexes[i], *index = *index, *index+1
		}
		for i, current := range part {
			position += uint32(int32(current)>>termBits + 1)
			positions[indexes[i]] = position
		}
	}
	return position
}

// takeEnd returns the index after the last position of term in the result of groupPositions.
func (v *inverter) takeEnd(term analysis.TermID) (end uint32) {
	count := &v.counts[getCountIndex(term)]
	end, *count = *count, 0
	return end
}
