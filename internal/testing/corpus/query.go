package corpus

import (
	"math/rand/v2"
	"slices"
	"strings"
	"unicode/utf8"
)

// queryWindowBytes bounds the text that one query is drawn from, and so the size of a query.
const queryWindowBytes = 1024

// NewQueryText draws a non-empty query from the first revision of a document of org, so that query
// terms have the distribution of the text. Of 100 queries, 80 are one to four words, 12 have a
// phrase of two to four words, 6 exclude a word, and 2 are a pasted paragraph of up to 60 words.
func NewQueryText(source Source, random *rand.Rand, org Org) string {
	words := drawWords(source, random, org)
	drawWord := func() string { return words[random.IntN(len(words))] }
	switch choice := random.IntN(100); {
	case choice < 80:
		return drawSample(words, random, [...]int{1, 1, 1, 2, 2, 2, 3, 4}[random.IntN(8)])
	case choice < 88:
		return `"` + drawRun(words, random, 2+random.IntN(3)) + `"`
	case choice < 92:
		return drawWord() + ` "` + drawRun(words, random, 2) + `"`
	case choice < 98:
		otherWords := drawWords(source, random, org)
		return drawWord() + " -" + otherWords[random.IntN(len(otherWords))]
	default:
		return drawRun(words, random, 20+random.IntN(41))
	}
}

// drawWords returns at least one word: consecutive words of a random document of org, without
// the characters that are query syntax.
func drawWords(source Source, random *rand.Rand, org Org) []string {
	index := org.FirstDocument + random.IntN(org.DocumentCount)
	text, isWindow := drawText(source, random, index)
	words := strings.Fields(strings.ToValidUTF8(strings.ReplaceAll(text, `"`, " "), ""))
	if len(words) > 2 && isWindow {
		words = words[1 : len(words)-1] // The window may have cut these two.
	}
	for i, word := range words {
		words[i] = strings.Trim(word, "-*>,.?:")
	}
	if words = slices.DeleteFunc(words, func(word string) bool { return word == "" }); len(words) == 0 {
		return []string{source.GetID(index)}
	}
	return words
}

// drawText returns a window of a long body, and otherwise the title and the body.
func drawText(source Source, random *rand.Rand, index int) (text string, isWindow bool) {
	if synthetic, isSynthetic := source.(*syntheticSource); isSynthetic {
		// Generating text is a fifth of a load generator's work, and that after the window is not needed.
		writer, bodyBytes := synthetic.startDocument(index, 0)
		defer writer.release()
		if bodyBytes > queryWindowBytes+utf8.UTFMax {
			start := random.IntN(bodyBytes - queryWindowBytes)
			_, prefix := writer.finishDocument(start+queryWindowBytes+utf8.UTFMax, synthetic.config.Style)
			return prefix[start:][:queryWindowBytes], true
		}
	}
	document := source.GetDocument(index, 0)
	if len(document.Body) <= queryWindowBytes {
		return document.Title + " " + document.Body, false
	}
	return document.Body[random.IntN(len(document.Body)-queryWindowBytes):][:queryWindowBytes], true
}
