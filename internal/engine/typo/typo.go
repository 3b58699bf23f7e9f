// Package typo chooses the corrections of a query's words from the counts of an organization's partitions. It does no I/O.
//
// All counts are of documents that the user may read, and add up over partitions. So the choice depends neither on
// other documents nor on the partitioning.
package typo

import (
	"cmp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/genswitch/genswitch/internal/base/pb"
)

// The limits of typo correction.
const (
	// A word may have one edit from MinOneEditLength letters, and two from MinTwoEditLength.
	MinOneEditLength, MinTwoEditLength, MaxLength = 4, 8, 40
	// MaxWordCount words of a query are examined.
	MaxWordCount = 32
	// A word in CommonDocumentCount documents is not corrected, and is counted no further.
	CommonDocumentCount = 10
	// MaxDocumentCount bounds the count of a candidate.
	MaxDocumentCount = 64
	// MaxCandidateCount readable candidates of a word, the first by text, are counted. maxChosenCount of them are searched.
	MaxCandidateCount, maxChosenCount = 128, 3
	// A slip that omits, doubles or swaps letters has far fewer outcomes than one that adds any other letter.
	likelyEditWeight = 8
	// A correction is suggested for a word that some documents have if it is suggestionRatio times as frequent.
	suggestionRatio = 5
)

// CountFunc returns words with their counts in the whole organization, and with their candidates within editCount edits.
type CountFunc func(words []*pb.Correction, editCount int) ([]*pb.Correction, error)

// FindCorrections returns the value of pb.Expansion.Corrections for words.
func FindCorrections(words []*pb.Correction, count CountFunc) (corrections []*pb.Correction, _ error) {
	for editCount := 1; len(words) > 0 && editCount <= 2; editCount++ {
		counted, err := count(words, editCount)
		if err != nil {
			return nil, err
		}
		words = nil
		for _, word := range counted {
			if word.DocumentCount < CommonDocumentCount && len(word.Candidates) > 0 {
				word.Candidates = chooseCandidates(word)
				corrections = append(corrections, word)
			} else if word.DocumentCount == 0 && utf8.RuneCountInString(word.Word) >= MinTwoEditLength {
				words = append(words, word)
			}
		}
	}
	return corrections, nil
}

// AddCounts adds the counts of another partition to sums. Both are for the same words.
func AddCounts(sums, counts []*pb.Correction) {
	for i, sum := range sums {
		sum.DocumentCount = min(sum.DocumentCount+counts[i].DocumentCount, CommonDocumentCount)
		for _, added := range counts[i].Candidates {
			index, exists := slices.BinarySearchFunc(sum.Candidates, added.Text, func(c *pb.Candidate, text string) int { return strings.Compare(c.Text, text) })
			if exists {
				sum.Candidates[index].DocumentCount = min(sum.Candidates[index].DocumentCount+added.DocumentCount, MaxDocumentCount)
			} else {
				sum.Candidates = slices.Insert(sum.Candidates, index, added)
			}
		}
		sum.Candidates = sum.Candidates[:min(len(sum.Candidates), MaxCandidateCount)]
	}
}

// chooseCandidates returns the likeliest candidates of word that have different terms.
func chooseCandidates(word *pb.Correction) (chosen []*pb.Candidate) {
	typed := strings.ToLower(word.Word)
	getLikelihood := func(c *pb.Candidate) uint32 {
		if len(c.Terms) > 1 || strings.ContainsFunc(typed, func(r rune) bool { return !strings.ContainsRune(c.Text, r) }) {
			return c.DocumentCount
		}
		return likelyEditWeight * c.DocumentCount
	}
	slices.SortStableFunc(word.Candidates, func(left, right *pb.Candidate) int { return cmp.Compare(getLikelihood(right), getLikelihood(left)) })
	for _, next := range word.Candidates {
		index := slices.IndexFunc(chosen, func(c *pb.Candidate) bool { return !word.IsPrefix && slices.Equal(c.Terms, next.Terms) })
		if index < 0 {
			chosen = append(chosen, next)
		} else if chosen[index].Text == next.Terms[0] {
			chosen[index].Text = next.Text // A stem may be no word.
		}
	}
	return chosen[:min(len(chosen), maxChosenCount)]
}

// GetSuggestion returns what the user probably meant by the word of a chosen correction.
func GetSuggestion(correction *pb.Correction) string {
	if best := correction.Candidates[0]; best.DocumentCount >= suggestionRatio*correction.DocumentCount {
		return best.Text
	}
	return correction.Word
}
