package analysis

// TermID identifies a term within one Analyzer until TrimCache resets it. IDs are dense and start at 0.
type TermID uint32

const (
	// maxCachedStemCount keeps vocabulary.stemIDs at 1 MiB of slots.
	maxCachedStemCount = 48_000
	prefetchCount      = 64
)

// vocabulary runs the stemmers that end a filter chain, and assigns IDs to the resulting terms.
type vocabulary struct {
	termIDs keyTable
	// Term i is termBytes[termOffsets[i]:termOffsets[i+1]].
	termBytes   []byte
	termOffsets []uint32

	stemmers []filter
	stemIDs  keyTable // Caches the ID of each unstemmed term's stem.
	pipeline pipeline

	prefetchKeys [prefetchCount]slot
}

func newVocabulary(stemmers []filter) vocabulary {
	return vocabulary{termIDs: newKeyTable(), termOffsets: []uint32{0}, stemmers: stemmers, stemIDs: newKeyTable()}
}

// prefetchTerms overlaps the cache misses that resolveTerm would take one by one for the CJK terms among tokens.
func (v *vocabulary) prefetchTerms(p *pipeline, tokens []pendingToken) {
	keys := v.prefetchKeys[:0]
	for _, t := range tokens {
		if t.combinedClasses&classCJK != 0 {
			keys = append(keys, v.termIDs.encodeKey(cutTerm(p.getTerm(t))))
		}
	}
	v.termIDs.prefetchSlots(keys)
}

// resolveTerm returns the ID of the final form of term, the term of t.
func (v *vocabulary) resolveTerm(term []byte, t pendingToken) TermID {
	term, classes := cutClassifiedTerm(term, t.combinedClasses)
	if len(v.stemmers) == 0 || t.kind == kindUnstemmed || !isStemmable(classes) {
		return v.internTerm(term)
	}
	if id := v.stemIDs.getValue(term); id != absentValue {
		return TermID(id)
	}
	v.pipeline.loadText(term)
	v.pipeline.addToken(0, len(term), classes)
	v.pipeline.applyFilters(v.stemmers)
	id := v.internTerm(cutTerm(v.pipeline.getTerm(v.pipeline.tokens[0])))
	if v.stemIDs.keyCount >= maxCachedStemCount {
		v.stemIDs.removeAllKeys()
	}
	v.stemIDs.addKey(term, uint32(id))
	return id
}

func (v *vocabulary) internTerm(term []byte) TermID {
	id := v.termIDs.getValue(term)
	if id == absentValue {
		id = uint32(v.termIDs.keyCount)
		v.termIDs.addKey(term, id)
		v.termBytes = append(v.termBytes, term...)
		v.termOffsets = append(v.termOffsets, uint32(len(v.termBytes)))
	}
	return TermID(id)
}
