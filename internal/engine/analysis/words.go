package analysis

import (
	"bytes"
	"unicode/utf8"
)

const (
	thaiSaraAa   = '\u0e32'
	thaiSaraAm   = '\u0e33'
	thaiNikhahit = '\u0e4d'
	laoVowelAm   = '\u0eb3'
)

// tokenizeWords is the words tokenizer. It breaks wherever the simple tokenizer does and never depends on letter case,
// so a word has the same tokens in a query as in any document in which the simple tokenizer finds it.
func tokenizeWords(p *pipeline, start, end int) { splitWords(p, start, end, measureSymbol) }

// splitWords is tokenizeWords with the given definition of an emoji.
func splitWords(p *pipeline, start, end int, measureSymbol func([]byte) (size int, isEmoji bool)) {
	text := p.termBytes[:end]
	for offset, joinedEnd := start, start; offset < end; {
		size, classes := measureWord(text[offset:])
		if size == 0 {
			size, isEmoji := measureSymbol(text[offset:])
			if isEmoji {
				p.addToken(offset, offset+size, combineClasses(text[offset:offset+size]))
			}
			offset += size
			continue
		}
		wordEnd := offset + size
		p.addToken(offset, wordEnd, classes)
		if classes&classUnspaced != 0 {
			if nextSize, nextClasses := measureAttachedWord(text[wordEnd:]); nextClasses&classUnspaced != 0 {
				p.addVariant(offset, wordEnd+nextSize, classes|nextClasses, kindBigram)
			}
		} else if symbolBytes := measureNameSymbols(text[offset:wordEnd], text[wordEnd:]); symbolBytes > 0 {
			p.addVariant(offset, wordEnd+symbolBytes, combineClasses(text[offset:wordEnd+symbolBytes]), kindName)
		} else if offset >= joinedEnd {
			for joinedEnd = wordEnd; ; {
				nextSize, nextClasses := measureAttachedWord(text[joinedEnd:])
				if nextSize == 0 || nextClasses&classUnspaced != 0 {
					break
				}
				joinedEnd, classes = joinedEnd+nextSize, classes|nextClasses
			}
			if joinedEnd > wordEnd {
				p.addVariant(offset, joinedEnd, classes, kindJoined)
			}
		}
		offset = wordEnd
		if r, _ := utf8.DecodeRune(text[offset:]); isLetterApostrophe(r) && classes&classOther == 0 {
			size, _ = measureCharacter(text[offset:])
			offset += size
		}
	}
}

// measureWord returns the byte count and the combined classes of the token that begins text, or 0 if none does: one
// character of a script without spaces, or a run of other letters, marks and numbers.
func measureWord(text []byte) (end int, classes runeClass) {
	for previous := rune(0); end < len(text); {
		r, size := utf8.DecodeRune(text[end:])
		class := getRuneClass(r)
		var isMember bool
		switch {
		case end == 0:
			isMember = class&(classAlphanumeric|classUnspaced) != 0 || class&classMark != 0 && !isEmojiModifier(r)
		case classes&classOther != 0: // A radical takes no marks.
		case class&classMark != 0:
			isMember = true
		case classes&classUnspaced != 0:
			// The vowel AM is a letter that is equivalent to a mark and a letter.
			isMember = isTrailingJamo(r) || r == thaiSaraAm || r == laoVowelAm || previous == thaiNikhahit && r == thaiSaraAa
		default:
			isMember = class&classAlphanumeric != 0 && class&classUnspaced == 0 && !isLetterApostrophe(r)
		}
		if !isMember {
			break
		}
		end, classes, previous = end+size, classes|class, r
	}
	return end, classes
}

// measureAttachedWord is measureWord for a token that may follow invisible characters, which it includes.
func measureAttachedWord(text []byte) (int, runeClass) {
	var formatClasses runeClass
	for offset := 0; offset < len(text); {
		class, size := decodeRuneClass(text[offset:])
		if class&classFormat != 0 {
			offset, formatClasses = offset+size, formatClasses|class
		} else if size, class = measureWord(text[offset:]); size > 0 && (offset > 0 || class&classUnspaced != 0) {
			return offset + size, class | formatClasses
		} else {
			break
		}
	}
	return 0, 0
}

// measureSymbol returns the byte count of the rune that begins text, which is in no word, with the emoji modifiers after
// it. The simple tokenizer has a token for those modifiers, so if isEmoji, the result is a token too. An ASCII symbol
// may be in another piece, so its modifiers are a token by themselves.
func measureSymbol(text []byte) (size int, isEmoji bool) {
	r, size := utf8.DecodeRune(text)
	if !isEmojiModifier(r) && (r < utf8.RuneSelf || getRuneClass(r)&classOther == 0) {
		return size, false
	}
	end := len(text) - len(bytes.TrimLeftFunc(text[size:], isEmojiModifier))
	if isEmojiModifier(r) {
		// Before a word, the simple tokenizer joins stray modifiers to that word.
		nextSize, _ := measureWord(text[end:])
		return end, nextSize == 0
	}
	return end, end > size
}

// isEmojiModifier reports whether r is a presentation selector or the keycap, the marks that follow symbols.
func isEmojiModifier(r rune) bool { return r == '\ufe0e' || r == '\ufe0f' || r == '\u20e3' }

// isLetterApostrophe reports whether r is one of the apostrophes that Unicode lists as letters.
func isLetterApostrophe(r rune) bool { return r == '\u02bb' || r == '\u02bc' }

// measureNameSymbols returns the byte count of the symbols that begin rest and belong to the name word: two plus signs
// after any letter (C++, Notepad++), or a plus or sharp sign that ends a name of one letter (A+, C#).
func measureNameSymbols(word, rest []byte) int {
	isPlus := func(r rune) bool { return r == '+' || r == '＋' }
	first, firstSize := utf8.DecodeRune(rest)
	if !isPlus(first) && first != '#' && first != '＃' && first != '♯' {
		return 0
	}
	last, lastSize := utf8.DecodeLastRune(word)
	second, secondSize := utf8.DecodeRune(rest[firstSize:])
	switch class := getRuneClass(second); {
	case getRuneClass(last)&(classUpper|classLower) == 0:
		return 0
	case isPlus(first) && isPlus(second):
		return firstSize + secondSize
	case isPlus(first) && class&classDigit != 0:
		return 0
	case lastSize == len(word) && (class&classLetter == 0 || class&classUnspaced != 0):
		return firstSize
	default:
		return 0
	}
}
