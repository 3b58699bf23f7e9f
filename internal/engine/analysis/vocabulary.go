package analysis

import "slices"

// TermID identifies a term within one Analyzer until TrimCache resets it. IDs are dense and start at 0.
type TermID uint32

// maxCachedStemCount keeps vocabulary.stemIDs at 1 MiB of slots.
const maxCachedStemCount = 48_000

// vocabulary runs the stemmers that end a filter chain, and assigns IDs to the resulting terms.
type vocabulary struct {
	termIDs keyTable
	// Term i is termBytes[termOffsets[i]:termOffsets[i+1]].
	termBytes   []byte
	termOffsets []uint32

	// stems has the stem of each term that a piece with unstemmedFlag names.
	stems []TermID

	stemmers  []filter
	isEnglish bool     // The only stemmer is the English one.
	stemIDs   keyTable // Caches the ID of each unstemmed term's stem.
	pipeline  pipeline
	word      []byte
}

func newVocabulary(stemmerNames []string) vocabulary {
	return vocabulary{
		termIDs: newKeyTable(), termOffsets: []uint32{0}, stemIDs: newKeyTable(),
		stemmers: getFilters(stemmerNames), isEnglish: slices.Equal(stemmerNames, []string{"stem_english"}),
	}
}

// resolveTerm returns the ID of the final form of term, the term of t.
func (v *vocabulary) resolveTerm(term []byte, t pendingToken) TermID {
	term, classes := cutClassifiedTerm(term, t.combinedClasses)
	if len(v.stemmers) == 0 || t.kind == kindUnstemmed || !isStemmable(classes) {
		return v.internTerm(term)
	}
	if v.isEnglish && classes&^classDigit == classLower {
		v.word = stemEnglishWord(append(v.word[:0], term...))
		return v.internTerm(v.word)
	}
	if v.stemIDs.keyCount >= maxCachedStemCount {
		v.stemIDs.removeAllKeys()
	}
	key := v.stemIDs.encodeKey(term)
	id, empty := v.stemIDs.getValue(term, key)
	if id == absentValue {
		v.pipeline.loadText(term)
		v.pipeline.addToken(0, len(term), classes)
		v.pipeline.applyFilters(v.stemmers)
		id = v.internTerm(cutTerm(v.pipeline.getTerm(v.pipeline.tokens[0])))
		v.stemIDs.addKey(term, key, empty, id)
	}
	return id
}

func (v *vocabulary) internTerm(term []byte) TermID {
	key := v.termIDs.encodeKey(term)
	id, empty := v.termIDs.getValue(term, key)
	if id == absentValue {
		id = TermID(v.termIDs.keyCount)
		v.termIDs.addKey(term, key, empty, id)
		v.termBytes = append(reserveSlice(v.termBytes, len(term)+4), term...) // GetTermDigit reads past a term.
		v.termOffsets = append(reserveSlice(v.termOffsets, 1), uint32(len(v.termBytes)))
	}
	return id
}

// internPieces sets w.values to the IDs of the pieces of w, which are terms in their final form.
func (v *vocabulary) internPieces(w *window) {
	w.probeTable(&v.termIDs)
	for i, id := range w.values {
		if id == absentValue {
			w.values[i] = v.internTerm(w.getPiece(i))
		}
	}
}
