package corpus

import (
	"math/rand/v2"
	"strings"
	"unicode"
)

// QueryShape is a class of queries with similar cost.
type QueryShape string

// The shapes of NewShapedQueryText. The first three have one word, and two to four words.
const (
	WordShape      QueryShape = "word"
	AndShape       QueryShape = "and"
	OrShape        QueryShape = "or"
	PhraseShape    QueryShape = "phrase"
	ParagraphShape QueryShape = "paragraph"
)

// QueryShapes lists all shapes.
var QueryShapes = []QueryShape{WordShape, AndShape, OrShape, PhraseShape, ParagraphShape}

// MatchesAny reports whether the shape uses the operator "or".
func (s QueryShape) MatchesAny() bool { return s == OrShape || s == ParagraphShape }

// NewShapedQueryText is NewQueryText for one shape.
func NewShapedQueryText(source Source, random *rand.Rand, org Org, shape QueryShape) string {
	words := drawWords(source, random, org)
	switch shape {
	case PhraseShape:
		return `"` + drawRun(words, random, 2+random.IntN(3)) + `"`
	case ParagraphShape:
		return drawRun(words, random, 20+random.IntN(41))
	case WordShape:
		return drawSample(words, random, 1)
	default:
		return drawSample(words, random, [...]int{2, 2, 2, 3, 4}[random.IntN(5)])
	}
}

// NewPrefixQueryText draws the first 2 to 8 letters of a word, as a prefix query.
func NewPrefixQueryText(source Source, random *rand.Rand, org Org) string {
	letters := []rune(drawMatchingWord(source, random, org, func(word string) bool {
		return len(word) >= 4 && !strings.ContainsFunc(word, func(character rune) bool { return !unicode.IsLetter(character) })
	}))
	return string(letters[:min(2+random.IntN(7), len(letters))]) + "*"
}

// NewIdentifierQueryText draws an identifier, a number or an address.
func NewIdentifierQueryText(source Source, random *rand.Rand, org Org) string {
	return drawMatchingWord(source, random, org, func(word string) bool { return strings.ContainsAny(word, "@_.0123456789") })
}

// drawMatchingWord returns any word if several documents have no match.
func drawMatchingWord(source Source, random *rand.Rand, org Org, isMatch func(string) bool) string {
	const maxDocumentCount = 8
	var words []string
	for range maxDocumentCount {
		words = drawWords(source, random, org)
		for _, index := range random.Perm(len(words)) {
			if isMatch(words[index]) {
				return words[index]
			}
		}
	}
	return words[0]
}

// drawRun joins up to wordCount consecutive words.
func drawRun(words []string, random *rand.Rand, wordCount int) string {
	wordCount = min(wordCount, len(words))
	start := random.IntN(len(words) - wordCount + 1)
	return strings.Join(words[start:start+wordCount], " ")
}

// drawSample joins wordCount independently drawn words.
func drawSample(words []string, random *rand.Rand, wordCount int) string {
	sample := make([]string, wordCount)
	for i := range sample {
		sample[i] = words[random.IntN(len(words))]
	}
	return strings.Join(sample, " ")
}
