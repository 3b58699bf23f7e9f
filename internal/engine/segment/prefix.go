package segment

import "bytes"

// FindTerm returns the location of term, or NoTerm.
func (s *Segment) FindTerm(term []byte) Term {
	return s.findTerm(term, s.dictionary.searchPrefixes(term))
}

// Completions are the terms of a segment that start with a prefix.
type Completions struct {
	segment *Segment
	prefix  []byte
	// Only the first and the last of the blocks from firstBlock to endBlock can hold other terms.
	firstBlock, endBlock int
}

// FindCompletions retains prefix.
func (s *Segment) FindCompletions(prefix []byte) Completions {
	d := &s.dictionary
	if d.blockCount == 0 {
		return Completions{segment: s}
	}
	below := d.searchPrefixes(prefix)
	first := d.findBlock(prefix, below)
	sortPrefix, unusedBits := getSortPrefix(prefix), 8*max(wordSize-len(prefix), 0)
	startsWithPrefix := func(block int) bool {
		if block >= d.blockCount || (getUint64(d.prefixes, block)^sortPrefix)>>unusedBits != 0 {
			return false
		}
		return len(prefix) <= wordSize || bytes.HasPrefix(d.getFirstTerm(block), prefix)
	}
	last, step := first, 1
	for ; startsWithPrefix(last + step); step *= 2 {
		last += step
	}
	for step /= 2; step > 0; step /= 2 {
		if startsWithPrefix(last + step) {
			last += step
		}
	}
	return Completions{s, prefix, first, last + 1}
}

// GetMaxCombinedImpact bounds the combined impact of every completion in every document. A combined impact is the
// mean of the title and the chunk impact, weighted by the title boost.
func (c *Completions) GetMaxCombinedImpact() (maxImpact byte) {
	for _, impact := range c.segment.dictionary.combinedImpacts[c.firstBlock:c.endBlock] {
		maxImpact = max(maxImpact, impact)
	}
	return maxImpact
}

// TakeTerms moves the next completions to terms, as far as its capacity allows, which must be termsPerBlock or more.
// It skips most of those that never reach minCombinedImpact.
func (c *Completions) TakeTerms(terms []Term, minCombinedImpact int) []Term {
	for d := &c.segment.dictionary; c.firstBlock < c.endBlock && len(terms)+termsPerBlock <= cap(terms); c.firstBlock++ {
		if int(d.combinedImpacts[c.firstBlock]) < minCombinedImpact {
			continue
		}
		d.requireBlock(c.firstBlock)
		// The current term shares matchedLength bytes with the prefix.
		matchedLength, location, offset := 0, Term(0), int(getUint32(d.blockOffsets, c.firstBlock))
		for i := 0; i < termsPerBlock && offset < len(d.entries); i++ {
			sharedLength, suffix, delta, next := d.readEntry(offset)
			if location, offset = location+delta, next; sharedLength <= matchedLength {
				matchedLength = sharedLength + countCommonBytes(suffix, c.prefix[sharedLength:])
			}
			if matchedLength == len(c.prefix) {
				terms = append(terms, location)
			}
		}
	}
	return terms
}
