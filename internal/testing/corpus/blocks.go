package corpus

import (
	"strconv"
	"time"
	"unicode/utf8"
)

// writeLog writes pasted log lines that share a logger, a request ID and a few messages.
func (w *textWriter) writeLog() {
	const firstTimestamp, secondsPerYear = 1767225600, 365 * 86400
	timestamp := time.Unix(firstTimestamp+w.random.Int64N(secondsPerYear), 0).UTC()
	requestID := w.bits.Uint64() >> 32
	var message span
	for line := range 2 + w.random.IntN(7) {
		if line > 0 {
			w.writeString("\n")
		}
		timestamp = timestamp.Add(time.Duration(w.random.IntN(3)) * time.Second)
		w.text = timestamp.AppendFormat(w.text, time.DateTime)
		w.writeString([...]string{" INFO [", " INFO [", " WARN [", " ERROR ["}[w.random.IntN(4)])
		w.text = strconv.AppendUint(w.text, requestID, 16)
		w.writeString("] ")
		if line > 0 && w.random.IntN(3) > 0 {
			w.text = append(w.text, w.text[message.start:message.end]...)
		} else {
			start := len(w.text)
			w.writeIdentifier()
			w.writeString(": ")
			w.writeSentence(3 + w.random.IntN(4))
			message = span{int32(start), int32(len(w.text))}
		}
		w.writeString(" duration_ms=")
		w.writeNumber(w.random.IntN(1000))
	}
}

// writeQuotedReply quotes an earlier paragraph as a mail client does, wrapped into lines.
func (w *textWriter) writeQuotedReply(paragraph span) {
	const lineBytes = 72
	w.writeString("On ")
	w.writeString(time.Weekday(w.random.IntN(7)).String())
	w.writeString(", ")
	w.text = w.vocabulary.appendStem(w.text, w.drawStemRank())
	w.writeString("@example.com wrote:\n> ")
	lineStart := len(w.text)
	for _, character := range w.text[paragraph.start:paragraph.end] {
		if character == ' ' && len(w.text)-lineStart >= lineBytes {
			w.writeString("\n> ")
			lineStart = len(w.text)
		} else {
			w.text = append(w.text, character)
		}
	}
}

// writeForeignParagraph writes accented Latin, Cyrillic or unspaced Japanese text.
func (w *textWriter) writeForeignParagraph() {
	writeWord := [...]func(*textWriter, uint64){
		(*textWriter).writeAccentedWord, (*textWriter).writeCyrillicWord, (*textWriter).writeJapaneseWord,
	}[w.random.IntN(3)]
	for range 8 + w.random.IntN(32) {
		writeWord(w, uint64(getZipfRank(w.random.Float64(), headStemCount, 1)))
	}
}

func (w *textWriter) writeAccentedWord(rank uint64) {
	accentBits := mixBits(rank)
	for i, letter := range []byte(w.vocabulary.stems[rank]) {
		if accented, isVowel := accentedVowels[letter]; isVowel && accentBits>>(2*i)&3 == 0 {
			w.writeString(accented)
		} else {
			w.text = append(w.text, letter)
		}
	}
	w.writeString(" ")
}

func (w *textWriter) writeCyrillicWord(rank uint64) {
	for _, letter := range w.vocabulary.stems[rank] {
		w.text = utf8.AppendRune(w.text, cyrillicLetters[letter-'a'])
	}
	w.writeString(" ")
}

func (w *textWriter) writeJapaneseWord(rank uint64) {
	const firstIdeograph, ideographCount = 0x4e00, 2048
	bits := mixBits(rank)
	w.text = utf8.AppendRune(w.text, rune(firstIdeograph+bits%ideographCount))
	w.text = utf8.AppendRune(w.text, rune(firstIdeograph+bits>>16%ideographCount))
	w.text = utf8.AppendRune(w.text, hiragana[w.random.IntN(len(hiragana))])
	if w.random.IntN(6) == 0 {
		w.writeString("。")
	}
}
