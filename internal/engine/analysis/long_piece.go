package analysis

import (
	"bytes"
	"slices"
)

// The pipeline takes up to 100 bytes for each byte of a piece, so a long piece passes through it in sections.
const (
	sectionBytes = 32 << 10
	// The last tokens of a section depend on the text after it, so the next section repeats at least these many bytes and tokens.
	repeatedBytes, repeatedTokenCount = 1 << 10, 4
	// maxCutAttempts bounds the search for a cut in one section.
	maxCutAttempts = 8
	// A longer section has few tokens. The pipeline then allocates up to about longSectionExpansion times its size, and
	// foldedExpansion times the size of an unbounded result of fold_unicode.
	maxUncheckedSectionBytes              = 4 * sectionBytes
	longSectionExpansion, foldedExpansion = 12, 2
)

// appendUncachedPiece appends the tokens of piece, which is at offset in the text.
func (a *Analyzer) appendUncachedPiece(piece []byte, offset uint32, field *Field) {
	p := &a.scratch.pipeline
	for byteCount := sectionBytes; byteCount < len(piece)/2; {
		if !a.checkLongSection(piece[:byteCount]) {
			return
		}
		a.runPipeline(p, piece[:byteCount])
		index, found := a.findCut(piece[:byteCount])
		if !found {
			byteCount *= 4
			continue
		}
		cut := p.tokens[index].start
		p.tokens = p.tokens[:index]
		a.appendPipelineTokens(offset, field, false)
		if piece, offset, byteCount = piece[cut:], offset+cut, sectionBytes; !a.checkSectionInPiece(field) {
			return
		}
	}
	if a.checkLongSection(piece) {
		a.runPipeline(p, piece)
		a.appendPipelineTokens(offset, field, false)
	}
}

// checkLongSection passes the memory that the pipeline needs for section to a.reservePipeline, and reports whether the analysis continues.
func (a *Analyzer) checkLongSection(section []byte) bool {
	if len(section) <= maxUncheckedSectionBytes || a.reservePipeline == nil {
		return true
	}
	byteCount, names := longSectionExpansion*len(section), a.scheme.Analyzer.Filters
	if index := slices.Index(names, filterFoldUnicode); index >= 0 && slices.ContainsFunc(names[index+1:], readsWholeTerm) {
		byteCount += foldedExpansion * measureFoldedBytes(section)
	}
	a.section.isStopped = a.section.isStopped || !a.reservePipeline(byteCount)
	return !a.section.isStopped
}

// findCut returns the index of a late token of a.scratch.pipeline, which has analyzed section, from which on the
// tokens do not depend on the text before them.
func (a *Analyzer) findCut(section []byte) (index int, found bool) {
	p, tail := &a.scratch.pipeline, &a.scratch.tail
	laterCount, attemptCount := 0, 0
	for index, first := range slices.Backward(p.tokens) {
		if first.kind != kindToken {
			continue
		}
		if laterCount++; laterCount < repeatedTokenCount || len(section)-int(first.start) < repeatedBytes {
			continue
		}
		if attemptCount++; attemptCount > maxCutAttempts || first.start == 0 {
			break
		}
		a.runPipeline(tail, section[first.start:])
		if slices.EqualFunc(p.tokens[index:], tail.tokens, func(expected, actual pendingToken) bool {
			return expected.kind == actual.kind && bytes.Equal(p.getTerm(expected), tail.getTerm(actual)) &&
				expected.textRange == textRange{first.start + actual.start, first.start + actual.end}
		}) {
			return index, true
		}
	}
	return 0, false
}
