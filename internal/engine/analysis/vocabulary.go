package analysis

import (
	"bytes"
	"slices"
)

// TermID identifies a term within one Analyzer until TrimCache resets it. IDs are dense and start at 0.
type TermID uint32

// maxCachedStemCount keeps vocabulary.stemOffsets at 1 MiB of slots.
const maxCachedStemCount = 48_000

// vocabulary runs the stemmers that end a filter chain, and assigns IDs to the resulting terms.
type vocabulary struct {
	termIDs keyTable
	// Term i is termBytes[termOffsets[i]:termOffsets[i+1]].
	termBytes   []byte
	termOffsets []uint32

	// Provisional terms follow the others in termBytes, and may repeat them. provisionalKeys has the encoded key of each.
	// Those from firstOfPiece on are distinct.
	isProvisional   bool
	provisionalKeys []slot
	firstOfPiece    int
	finalIDs        []TermID

	// stems has the complement of the stem of each term that a piece with unstemmedFlag names, and otherwise 0.
	stems []TermID

	stemmers    []filter
	isEnglish   bool     // The only stemmer is the English one.
	stemOffsets keyTable // Caches, for each unstemmed term, where stemBytes has the length and the bytes of its stem.
	stemBytes   []byte
	pipeline    pipeline
	word        []byte
}

func newVocabulary(stemmerNames []string) vocabulary {
	return vocabulary{
		termIDs: newKeyTable(), termOffsets: []uint32{0}, stemOffsets: newKeyTable(),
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
	if v.stemOffsets.keyCount >= maxCachedStemCount {
		v.stemOffsets.removeAllKeys()
		v.stemBytes = v.stemBytes[:0]
	}
	key := v.stemOffsets.encodeKey(term)
	offset, empty := v.stemOffsets.getValue(term, key)
	if offset == absentValue {
		v.pipeline.loadText(term)
		v.pipeline.addToken(0, len(term), classes)
		v.pipeline.applyFilters(v.stemmers)
		stem := cutTerm(v.pipeline.getTerm(v.pipeline.tokens[0]))
		offset, v.stemBytes = TermID(len(v.stemBytes)), append(append(v.stemBytes, byte(len(stem))), stem...)
		v.stemOffsets.addKey(term, key, empty, offset)
	}
	return v.internTerm(v.stemBytes[offset+1:][:v.stemBytes[offset]])
}

func (v *vocabulary) getTerm(id TermID) []byte {
	return v.termBytes[v.termOffsets[id]:v.termOffsets[id+1]]
}

func (v *vocabulary) appendTerm(term []byte) {
	v.termBytes = append(reserveSlice(v.termBytes, len(term)+inlineKeyBytes), term...) // GetTermDigit reads past a term.
	v.termOffsets = append(reserveSlice(v.termOffsets, 1), uint32(len(v.termBytes)))
}

func (v *vocabulary) internTerm(term []byte) TermID {
	if v.isProvisional {
		return v.addProvisionalTerm(term)
	}
	return v.internKey(term, v.termIDs.encodeKey(term))
}

func (v *vocabulary) internKey(term []byte, key slot) TermID {
	id, empty := v.termIDs.getValue(term, key)
	if id == absentValue {
		id = TermID(v.termIDs.keyCount)
		v.termIDs.addKey(term, key, empty, id)
		v.appendTerm(term)
	}
	return id
}

// startProvisionalTerms begins a piece. Until commitProvisionalTerms, IDs identify terms only within their piece.
func (v *vocabulary) startProvisionalTerms() {
	v.isProvisional, v.firstOfPiece = true, len(v.provisionalKeys)
}

func (v *vocabulary) addProvisionalTerm(term []byte) TermID {
	key := v.termIDs.prefetchKey(term)
	for i := v.firstOfPiece; i < len(v.provisionalKeys); i++ {
		if id := TermID(v.termIDs.keyCount + i); v.provisionalKeys[i] == key && bytes.Equal(v.getTerm(id), term) {
			return id
		}
	}
	v.appendTerm(term)
	v.provisionalKeys = append(v.provisionalKeys, key)
	return TermID(v.termIDs.keyCount + len(v.provisionalKeys) - 1)
}

// commitProvisionalTerms returns the final ID of each provisional one from firstID on.
func (v *vocabulary) commitProvisionalTerms() (firstID TermID, finalIDs []TermID) {
	firstID, finalIDs = TermID(v.termIDs.keyCount), v.finalIDs[:0]
	// The new terms move down over those that existed.
	termBytes, start, ends, slotCount := v.termBytes, v.termOffsets[firstID], v.termOffsets[firstID+1:], len(v.termIDs.slots)
	v.termBytes, v.termOffsets = termBytes[:start], v.termOffsets[:firstID+1]
	for i, key := range v.provisionalKeys {
		term := termBytes[start:ends[i]]
		if start = ends[i]; len(v.termIDs.slots) != slotCount {
			key = v.termIDs.encodeKey(term)
		}
		finalIDs = append(finalIDs, v.internKey(term, key))
	}
	v.isProvisional, v.provisionalKeys, v.finalIDs = false, v.provisionalKeys[:0], finalIDs
	return firstID, finalIDs
}

// trySetStem reports false if term has another stem, as a variant that is no unstemmed form can.
func (v *vocabulary) trySetStem(term, stem TermID) bool {
	if v.stems = resizeSlice(v.stems, v.termIDs.keyCount); v.stems[term] == 0 {
		v.stems[term] = ^stem
	}
	return v.stems[term] == ^stem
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
