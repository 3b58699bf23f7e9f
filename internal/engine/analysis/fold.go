package analysis

import (
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

// foldedLetters holds the characters whose plain form is not their Unicode decomposition.
var foldedLetters = map[rune]string{
	'ß': "ss", 'ẞ': "SS", 'æ': "ae", 'Æ': "AE", 'œ': "oe", 'Œ': "OE", 'þ': "th", 'Þ': "TH",
	'ø': "o", 'Ø': "O", 'đ': "d", 'Đ': "D", 'ð': "d", 'Ð': "D", 'ł': "l", 'Ł': "L",
	'ħ': "h", 'Ħ': "H", 'ŧ': "t", 'Ŧ': "T", 'ı': "i", '’': "'", '‘': "'", 'ʼ': "'",
	'\u0640': "", // The Arabic tatweel only stretches a word.
}

func foldAccents(p *pipeline) {
	for i, t := range p.tokens {
		if t.combinedClasses&classFoldChanges == 0 {
			continue
		}
		term, termStart := p.getTerm(t), len(p.termBytes)
		for start := 0; start < len(term); {
			size, classes := measureCharacter(term[start:])
			if character := term[start : start+size]; classes&classFoldChanges == 0 {
				p.termBytes = append(p.termBytes, character...)
			} else {
				p.termBytes = appendFoldedCharacter(p.termBytes, character)
			}
			p.attributeBytes(t, start)
			start += size
		}
		p.replaceTerm(&p.tokens[i], termStart)
	}
}

// measureCharacter returns the byte count and the combined classes of the first rune of term together with the
// marks and conjoining jamo that follow it.
func measureCharacter(term []byte) (int, runeClass) {
	classes, end := decodeRuneClass(term)
	for end < len(term) {
		r, size := utf8.DecodeRune(term[end:])
		class := getRuneClass(r)
		continuesSyllable := isTrailingJamo(r) && classes&(classCJK|classDigit) == classCJK
		if class&classMark == 0 && !continuesSyllable {
			break
		}
		classes |= class
		end += size
	}
	return end, classes
}

// isTrailingJamo reports whether r is the vowel or the final consonant of a decomposed Hangul syllable.
func isTrailingJamo(r rune) bool { return r >= 0x1160 && r <= 0x11ff }

func isChangedByFolding(r rune) bool {
	character := utf8.AppendRune(nil, r)
	return isMark(r) || isTrailingJamo(r) || string(appendFoldedCharacter(nil, character)) != string(character)
}

// appendFoldedCharacter appends character without its accents, in normalization form C.
func appendFoldedCharacter(output, character []byte) []byte {
	base, _ := utf8.DecodeRune(character)
	form := norm.NFD
	if isWidthVariant := base >= 0xff01 && base <= 0xff9f; isWidthVariant || unicode.Is(unicode.Latin, base) {
		form = norm.NFKD
	}
	decomposed := form.Bytes(character)
	base, _ = utf8.DecodeRune(decomposed)
	folded := make([]byte, 0, 32)
	for _, r := range string(decomposed) {
		if replacement, ok := foldedLetters[r]; ok {
			folded = append(folded, replacement...)
		} else if !unicode.In(r, unicode.Cf, unicode.Variation_Selector) && !isAccent(base, r) {
			folded = utf8.AppendRune(folded, r)
		}
	}
	return append(output, norm.NFC.Bytes(folded)...)
}

// isAccent reports whether r is a mark on base that people omit when they type. Marks that spell a different letter
// are not accents: Indic and Thai vowel signs, kana voicing, and the marks of Cyrillic й, ї and ў.
func isAccent(base, r rune) bool {
	switch {
	case !unicode.In(r, unicode.Mn, unicode.Me):
		return false
	case unicode.Is(unicode.Cyrillic, base):
		isStress := r == '\u0300' || r == '\u0301'
		return isStress || r == '\u0308' && unicode.ToLower(base) == 'е'
	default:
		return base == r && unicode.Is(unicode.Inherited, r) || base == '\u0640' || unicode.IsDigit(base) ||
			unicode.In(base, unicode.Latin, unicode.Greek, unicode.Hebrew, unicode.Arabic)
	}
}
