package corpus

import (
	"math/rand/v2"
	"strings"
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
