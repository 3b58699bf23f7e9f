package search

import (
	"cmp"
	"slices"

	"github.com/genswitch/genswitch/internal/engine/queryplan"
)

// Intersecting the position lists of a phrase's tokens rules out most documents at a fraction of the evaluator's
// cost. It is only a filter, since it also finds a phrase across the end of a title or a document.

// orderPhrase sets s.phraseTokens to the complete tokens of phrase, from the rarest in a segment to the most frequent.
func (s *matcher) orderPhrase(phrase *queryplan.Sequence, sourceIndex uint32) []queryplan.Token {
	postings := s.lookup.getPostings(int(sourceIndex))
	s.phraseTokens = append(s.phraseTokens[:0], phrase.Tokens...)
	slices.SortFunc(s.phraseTokens, func(left, right queryplan.Token) int {
		return cmp.Compare(postings[left.Term].GetCount(), postings[right.Term].GetCount())
	})
	return s.phraseTokens
}

// selectPhrasePositions returns the position at offset in each occurrence of tokens that has its first token of term at one of
// positions, which it overwrites. It returns nothing once a checkpoint has failed.
func (s *matcher) selectPhrasePositions(sourceIndex uint32, tokens []queryplan.Token, term int, positions []uint32) (_ []uint32, offset uint32) {
	source, postings := s.lookup.view.sources[sourceIndex], s.lookup.getPostings(int(sourceIndex))
	known := slices.IndexFunc(tokens, func(token queryplan.Token) bool { return token.Term == term })
	offset = tokens[known].Offset
	positions = positions[countBelow(positions, offset):]
	for i, token := range tokens {
		if len(positions) == 0 || s.lookup.AddWork(positionCost*len(positions)) != nil {
			return nil, 0
		}
		if i != known {
			positions, offset = s.reader.selectPresent(source, &postings[token.Term].PositionList, positions,
				token.Offset-offset), token.Offset
		}
	}
	return positions, offset
}

// selectByPhrase removes most documents without phrase from band. Their segments must have its terms.
func (s *matcher) selectByPhrase(band []pendingDocument, phrase *queryplan.Sequence) []pendingDocument {
	r, kept := &s.reader, band[:0]
	for len(band) > 0 {
		sourceIndex := band[0].sourceIndex
		source, tokens := s.lookup.view.sources[sourceIndex], s.orderPhrase(phrase, sourceIndex)
		list := &s.lookup.getPostings(int(sourceIndex))[tokens[0].Term].PositionList
		r.documents = r.documents[:0]
		for i := 0; i < min(len(band), maxBatchSize) && band[i].sourceIndex == sourceIndex && (i == 0 || band[i].document > band[i-1].document); i++ {
			r.documents = append(r.documents, band[i].document)
		}
		ranges, count := r.findRanges(source, r.documents), 0
		r.positions, count = r.rangeReader.AppendRanges(list, r.positions[:0], ranges, maxDecodedCount)
		positions, _ := s.selectPhrasePositions(sourceIndex, tokens, tokens[0].Term, r.positions)
		for i := 0; i < count && len(positions) > 0; i++ {
			if findPosition(positions, ranges[2*i]) < ranges[2*i+1] {
				kept = append(kept, band[i])
			}
		}
		band = band[count:]
	}
	return kept
}
