package analysis

import (
	"slices"
	"strings"
)

// A piece that is not cached needs a slot of the piece table and one of the term table for each of its terms. Each is a miss of the
// CPU's caches. So the new pieces of a window are learned together, in stages that prefetch for the next (journal/cold-workers.md).

// missedPiece is a piece of a window that the probe has not found.
type missedPiece struct {
	key   slot
	index int
	// entryEnd is the end of its entries in Analyzer.expansions.
	entryEnd int
}

// plainWordMode says what a scheme makes of a plain word: ASCII letters that are all in upper case, or in lower case from the second on.
type plainWordMode uint8

const (
	plainWordsAsPieces plainWordMode = iota // Only the pipeline knows.
	plainWordsInLowerCase
)

// getPlainWordMode takes the filters before the final stemmers and their keep_unstemmed.
func getPlainWordMode(names []string) (mode plainWordMode) {
	const keepsPlainWords = "fold_accents split_identifiers identifier_parts cjk_bigrams optional_stop_english " +
		"keep_emoji join_words number_variants transliterate_umlauts english_compounds join_lines strip_ansi strip_ruby"
	for _, name := range names {
		if name == "lowercase" || name == filterFoldUnicode {
			mode = plainWordsInLowerCase
		} else if !slices.Contains(strings.Fields(keepsPlainWords), name) {
			return plainWordsAsPieces
		}
	}
	return mode
}

// appendPlainWord appends piece in lower case, and reports whether it is a plain word.
func appendPlainWord(word, piece []byte) ([]byte, bool) {
	const lowerCaseBit = 0x20
	union, laterIntersection := piece[0], byte(lowerCaseBit)
	for _, character := range piece[1:] {
		union, laterIntersection = union|character, laterIntersection&character
	}
	for _, character := range piece {
		if character|lowerCaseBit-'a' > 'z'-'a' {
			return word, false
		}
		word = append(word, character|lowerCaseBit)
	}
	return word, laterIntersection != 0 || union&lowerCaseBit == 0
}

func (a *Analyzer) isCacheable(piece []byte) bool {
	return len(piece) <= maxCachedPieceBytes && !isHexadecimalNumber(piece) && len(a.expansions) < maxExpansionCount
}

// resolveMisses replaces each absentValue of w, except for the pieces that are not cached as a whole.
func (a *Analyzer) resolveMisses(w *window, indexes []uint32) {
	missed := a.scratch.missed[:0]
	for _, index := range indexes {
		if w.values[index] != absentValue {
			prefetchAddress(&a.expansions[w.values[index]-expansionFlag])
		} else if piece := w.getPiece(int(index)); a.isCacheable(piece) && !a.mayHaveRuns(piece) {
			missed = append(missed, missedPiece{key: a.pieces.prefetchKey(piece), index: int(index)})
		}
	}
	a.scratch.missed = missed
	learned, firstEntry := missed[:0], len(a.expansions)
	for _, next := range missed {
		piece := w.getPiece(next.index)
		if w.values[next.index], _ = a.pieces.getValue(piece, next.key); w.values[next.index] == absentValue {
			next.entryEnd = a.expandPiece(piece)
			learned = append(learned, next)
		}
	}
	if len(learned) == 0 {
		return
	}
	entries := a.takeEntries(firstEntry)
	for _, next := range learned {
		w.values[next.index], firstEntry = a.cachePiece(w.getPiece(next.index), entries[firstEntry:next.entryEnd]), next.entryEnd
	}
}

// resolvePiece returns the value of a cacheable piece.
func (a *Analyzer) resolvePiece(piece []byte) TermID {
	value, _ := a.pieces.getValue(piece, a.pieces.encodeKey(piece))
	if firstEntry := len(a.expansions); value == absentValue {
		a.expandPiece(piece)
		return a.cachePiece(piece, a.takeEntries(firstEntry)[firstEntry:])
	}
	return value
}

// expandPiece appends the entries of piece, with provisional terms, to a.expansions, and returns their end.
func (a *Analyzer) expandPiece(piece []byte) int {
	v, isPlain := &a.vocabulary, false
	v.startProvisionalTerms()
	if a.plainWordMode == plainWordsInLowerCase {
		a.scratch.word, isPlain = appendPlainWord(a.scratch.word[:0], piece)
	}
	if !isPlain {
		field := &a.scratch.pieceField
		field.removeTokens()
		a.runPipeline(&a.scratch.pipeline, piece)
		a.appendPipelineTokens(0, field, true)
		return len(a.expansions)
	}
	term := v.resolveTerm(a.scratch.word, pendingToken{combinedClasses: classLower})
	if a.expansions = append(a.expansions, expansionEntry{term, 0, uint8(len(piece)), entryToken}); a.keepsUnstemmed {
		if unstemmed := v.internTerm(a.scratch.word); unstemmed != term {
			a.expansions = append(a.expansions, expansionEntry{unstemmed, 0, uint8(len(piece)), entryVariant})
		}
	}
	return len(a.expansions)
}

// takeEntries returns a.expansions with final terms, and shortens it to firstEntry.
func (a *Analyzer) takeEntries(firstEntry int) (entries []expansionEntry) {
	firstID, finalIDs := a.vocabulary.commitProvisionalTerms()
	entries, a.expansions = a.expansions, a.expansions[:firstEntry]
	for i := firstEntry; i < len(entries); i++ {
		if entry := &entries[i]; entry.kind != entryGap {
			entry.term = finalIDs[entry.term-firstID]
		}
	}
	return entries
}

// cachePiece returns the value of piece. entries may be in the spare capacity of a.expansions, and the entries after them stay intact.
func (a *Analyzer) cachePiece(piece []byte, entries []expansionEntry) TermID {
	key := a.pieces.encodeKey(piece)
	value, empty := a.pieces.getValue(piece, key)
	isWhole := func(index int, kind entryKind) bool {
		return entries[index].kind == kind && int(entries[index].end-entries[index].start) == len(piece)
	}
	switch {
	case value != absentValue:
		return value
	case len(entries) == 0:
		value = emptyExpansion
	case len(entries) == 1 && isWhole(0, entryToken):
		value = entries[0].term
	case len(entries) == 2 && a.keepsUnstemmed && isWhole(0, entryToken) && isWhole(1, entryVariant) &&
		a.vocabulary.trySetStem(entries[1].term, entries[0].term):
		value = entries[1].term + unstemmedFlag
	default:
		value, a.expansions = TermID(len(a.expansions))+expansionFlag, append(a.expansions, entries...)
		a.expansions[len(a.expansions)-1].kind |= lastEntryFlag
	}
	a.pieces.addKey(piece, key, empty, value)
	return value
}
