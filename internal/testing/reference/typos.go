package reference

import (
	"maps"
	"slices"
	"strings"
	"unicode"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/engine/typo"
)

// isWithinEdits reports whether editCount insertions, deletions, substitutions or transpositions turn word into term.
func isWithinEdits(word, term []rune, editCount int) bool {
	switch {
	case editCount < 0:
		return false
	case len(word) == 0 || len(term) == 0:
		return len(word)+len(term) <= editCount
	case word[0] == term[0]:
		return isWithinEdits(word[1:], term[1:], editCount)
	}
	return isWithinEdits(word[1:], term, editCount-1) || isWithinEdits(word, term[1:], editCount-1) || isWithinEdits(word[1:], term[1:], editCount-1) ||
		min(len(word), len(term)) > 1 && word[0] == term[1] && word[1] == term[0] && isWithinEdits(word[2:], term[2:], editCount-1)
}

func canAddLetter(word []rune, r rune) bool {
	if !unicode.IsLetter(r) && !unicode.IsMark(r) {
		return false
	} else if slices.Min(word)>>8 <= r>>8 && r>>8 <= slices.Max(word)>>8 || 0x300 <= r && r <= 0x36f {
		return true
	}
	for _, script := range unicode.Scripts {
		if script != unicode.Common && unicode.Is(script, r) {
			return slices.ContainsFunc(word, func(letter rune) bool { return unicode.IsLetter(letter) && unicode.Is(script, letter) })
		}
	}
	return false
}

// FindEditedText returns term, or its shortest prefix if isPrefix, that editCount edits make of word, or "". An edit adds only
// letters from the scripts of word, or from the blocks of 256 code points that it spans, and combining accents.
func FindEditedText(word, term string, editCount int, isPrefix bool) string {
	typed, runes := []rune(word), []rune(term)
	for i, r := range runes {
		if !slices.Contains(typed, r) && !canAddLetter(typed, r) {
			break
		} else if (isPrefix || i == len(runes)-1) && isWithinEdits(typed, runes[:i+1], editCount) {
			return string(runes[:i+1])
		}
	}
	return ""
}

// CountCandidates is a typo.CountFunc for all documents of x.
func (x *Index) CountCandidates(words []*pb.Correction, editCount int) (counted []*pb.Correction, _ error) {
	for _, word := range words {
		result, candidates := &pb.Correction{Word: word.Word, IsPrefix: word.IsPrefix, Occurrences: word.Occurrences}, map[string]*pb.Candidate{}
		var spellings []sequence
		for rank, spelling := range x.scheme.AnalyzeQuery(word.Word, word.IsPrefix).Alternatives {
			if rank == 0 || len(spelling.Terms) == 1 && spelling.Parts == nil {
				spellings = append(spellings, sequence{Sequence: spelling})
			}
		}
		for i := range x.documents {
			document, termsByText := &x.documents[i], map[string][]string{}
			if document.matchesNode(node{sequences: spellings}, false) {
				result.DocumentCount = min(result.DocumentCount+1, typo.CommonDocumentCount)
			}
			for _, positions := range document.texts {
				x.collectCandidates(termsByText, positions, word, spellings[0].Sequence, editCount)
			}
			for text, terms := range termsByText {
				if containsAll(spellings, func(s sequence) bool { return text != s.Prefix && !slices.Equal(terms, []string{s.Terms[0].Text}) }) {
					candidates[text] = &pb.Candidate{Text: text, Terms: terms, DocumentCount: min(candidates[text].GetDocumentCount()+1, typo.MaxDocumentCount)}
				}
			}
		}
		for _, text := range slices.Sorted(maps.Keys(candidates)) {
			if result.DocumentCount < typo.CommonDocumentCount && len(result.Candidates) < typo.MaxCandidateCount {
				result.Candidates = append(result.Candidates, candidates[text])
			}
		}
		counted = append(counted, result)
	}
	return counted, nil
}

// collectCandidates adds the candidates of word that one title or body has to termsByText.
func (x *Index) collectCandidates(termsByText map[string][]string, positions termPositions, word *pb.Correction, typed analysis.Sequence, editCount int) {
	forms := []string{x.scheme.AnalyzeQuery(word.Word, true).Alternatives[0].Prefix}
	if stem := typed.Terms[0].Text; !x.scheme.KeepsUnstemmed() && !word.IsPrefix && len([]rune(stem)) > editCount+1 {
		forms = append(forms, stem)
	}
	for term := range positions {
		for _, form := range forms {
			text := FindEditedText(form, term, editCount, word.IsPrefix)
			if text == "" {
				continue
			}
			stem := text
			if found := x.scheme.AnalyzeQuery(text, false).Alternatives; x.scheme.KeepsUnstemmed() && found != nil && len(found[0].Terms) == 1 {
				stem = found[0].Terms[0].Text
			}
			if word.IsPrefix {
				termsByText[text] = nil
			} else if slices.ContainsFunc(positions[term], func(position int) bool { return positions.hasTerm(stem, position) }) {
				termsByText[text] = []string{stem}
			}
		}
	}
	for offset := range word.Word {
		if text := word.Word[:offset] + " " + word.Word[offset:]; !word.IsPrefix && editCount == 1 && offset > 0 {
			found := append(x.scheme.AnalyzeQuery(text, false).Alternatives, analysis.Sequence{})
			if terms := strings.Fields(joinTerms(found[0])); len(terms) == 2 && positions.hasPair(terms[0], terms[1], 1) {
				termsByText[text] = terms
			}
		}
	}
}
