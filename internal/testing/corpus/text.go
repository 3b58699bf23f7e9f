package corpus

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"unicode/utf8"
)

// Cumulative thresholds, out of 256, for the next item of a sentence. Real documents repeat their
// own terms and phrases; these shares set the compression ratio and the distinct terms per
// document (journal/corpus.md).
const (
	newWordThreshold        = 190
	repeatedWordThreshold   = 228
	repeatedPhraseThreshold = 249
	identifierThreshold     = 253 // the rest are numbers
)

// span is a byte range of textWriter.text.
type span struct{ start, end int32 }

// textWriter generates the text of one document.
type textWriter struct {
	vocabulary *vocabulary
	bits       rand.PCG
	random     *rand.Rand // draws from bits
	counter    uint64     // of the cheaper SplitMix64 stream that selects each word
	text       []byte
	// contentWords are the content words and identifiers of text, in order.
	contentWords []span
}

var textWriters = sync.Pool{New: func() any {
	w := &textWriter{vocabulary: getVocabulary()}
	w.random = rand.New(&w.bits)
	return w
}}

func acquireTextWriter(documentSeed, revision uint64) *textWriter {
	w := textWriters.Get().(*textWriter)
	w.bits.Seed(mixBits(documentSeed), mixBits(revision))
	w.counter = w.bits.Uint64()
	w.text, w.contentWords = w.text[:0], w.contentWords[:0]
	return w
}

func (w *textWriter) release() { textWriters.Put(w) }

// finishDocument returns the text so far as the title, and a body of bodyBytes bytes or up to 3 fewer.
func (w *textWriter) finishDocument(bodyBytes int, style Style) (title, body string) {
	titleEnd := len(w.text)
	bodyEnd := titleEnd + bodyBytes
	var previousParagraph span
	for len(w.text) <= bodyEnd {
		start := len(w.text)
		switch choice := w.random.IntN(100); {
		case w.writeStyledBlock(style):
		case choice < 5:
			w.writeLog()
		case choice < 10 && previousParagraph.end > 0:
			w.writeQuotedReply(previousParagraph)
		case choice == 10:
			w.writeForeignParagraph()
		default:
			w.writeParagraph(bodyEnd)
			previousParagraph = span{int32(start), int32(len(w.text))}
		}
		w.writeString("\n\n")
	}
	for !utf8.RuneStart(w.text[bodyEnd]) {
		bodyEnd--
	}
	text := string(w.text[:bodyEnd])
	return text[:titleEnd], text[titleEnd:]
}

func (w *textWriter) writeString(text string) { w.text = append(w.text, text...) }

func (w *textWriter) writeNumber(number int) { w.text = strconv.AppendInt(w.text, int64(number), 10) }

func (w *textWriter) capitalizeLetter(offset int) {
	if letter := w.text[offset]; 'a' <= letter && letter <= 'z' {
		w.text[offset] = letter - 'a' + 'A'
	}
}

// writeParagraph stops early once the text is longer than textLimit.
func (w *textWriter) writeParagraph(textLimit int) {
	for remaining := w.random.IntN(5); ; remaining-- {
		w.writeSentence(5 + w.random.IntN(14))
		w.text = append(w.text, "......?:"[w.random.IntN(8)])
		if remaining == 0 || len(w.text) > textLimit {
			return
		}
		w.writeString(" ")
	}
}

func (w *textWriter) writeSentence(itemCount int) {
	start := len(w.text)
	for range itemCount {
		w.counter += splitMixIncrement
		bits := mixBits(w.counter)
		switch choice := bits & 255; {
		case choice < newWordThreshold || len(w.contentWords) < 4:
			w.writeNewWord(bits)
		case choice < repeatedPhraseThreshold:
			w.repeatWords(bits)
		case choice < identifierThreshold:
			w.writeIdentifier()
		default:
			w.writeNumber(w.random.IntN(4 << (bits >> 12 & 7)))
		}
		if bits>>8&15 == 0 {
			w.writeString(",")
		}
		w.writeString(" ")
	}
	w.text = bytes.TrimRight(w.text, ", ")
	w.capitalizeLetter(start)
}

func (w *textWriter) drawStemRank() uint64 {
	rank := uint64(w.vocabulary.stemQuantiles[w.bits.Uint64()>>(64-quantileBits)])
	if rank == headStemCount {
		return getTailRank(1 - w.random.Float64())
	}
	return rank
}

// writeNewWord writes a word of the vocabulary. It uses bits 16 and above of bits.
func (w *textWriter) writeNewWord(bits uint64) {
	start := len(w.text)
	index := w.vocabulary.wordQuantiles[bits>>(64-quantileBits)]
	if index == tailWordIndex {
		w.text = w.vocabulary.appendInflectedWord(w.text, getTailRank(1-w.random.Float64()), bits>>16)
		w.recordContentWord(start)
		return
	}
	word := &w.vocabulary.words[index]
	w.text = slices.Grow(w.text, paddedWordBytes)[:start+int(word.length)]
	*(*[paddedWordBytes]byte)(w.text[start : start+paddedWordBytes]) = word.text
	w.recordContentWord(start)
	w.contentWords = w.contentWords[:len(w.contentWords)-1+int(word.contentWordCount)]
}

func (w *textWriter) recordContentWord(start int) {
	w.contentWords = append(w.contentWords, span{int32(start), int32(len(w.text))})
}

// repeatWords copies one to three consecutive earlier content words with the text between them,
// or only the first if they are far apart. It requires three earlier content words.
func (w *textWriter) repeatWords(bits uint64) {
	const maxPhraseBytes = 48
	wordCount := 2 + int(bits>>12&1)
	if bits&255 < repeatedWordThreshold {
		wordCount = 1
	}
	first := int(bits >> 32 * uint64(len(w.contentWords)-wordCount+1) >> 32)
	firstWord, end := w.contentWords[first], w.contentWords[first+wordCount-1].end
	if end-firstWord.start > maxPhraseBytes {
		end = firstWord.end
	}
	start := len(w.text)
	w.text = append(w.text, w.text[firstWord.start:end]...)
	w.contentWords = append(w.contentWords, span{int32(start), int32(start) + firstWord.end - firstWord.start})
}

// writeIdentifier writes a camelCase, snake_case or dotted name, sometimes with a final number.
func (w *textWriter) writeIdentifier() {
	start := len(w.text)
	separator := [...]string{"", "_", ".", "_"}[w.random.IntN(4)]
	for part := range 2 + w.random.IntN(4)/3 {
		if part > 0 {
			w.writeString(separator)
		}
		partStart := len(w.text)
		if separator == "" {
			// A camelCase name is one term, so its parts come from a short list.
			w.writeString(commonStems[w.random.IntN(len(commonStems))])
		} else {
			w.text = w.vocabulary.appendStem(w.text, w.drawStemRank())
		}
		if part > 0 && separator == "" {
			w.capitalizeLetter(partStart)
		}
	}
	if w.random.IntN(16) == 0 {
		w.writeNumber(w.random.IntN(4) + 1)
	}
	w.recordContentWord(start)
}
