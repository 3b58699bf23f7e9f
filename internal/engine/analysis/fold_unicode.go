package analysis

import (
	"strings"
	"sync/atomic"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
)

// letterVariants maps characters that keyboards of different languages give for one letter, and that no Unicode
// normalization form unifies, to one of them.
var letterVariants = map[rune]rune{
	'\u0671': '\u0627',                     // alef
	'\u06a9': '\u0643', '\u06aa': '\u0643', // kaf
	'\u0649': '\u064a', '\u06cc': '\u064a', '\u06d2': '\u064a', // yeh
	'\u0629': '\u0647', '\u06be': '\u0647', '\u06c1': '\u0647', '\u06c3': '\u0647', '\u06d5': '\u0647', // heh
	'♯': '#',
}

// foldPages caches computeFoldedRune, as classPages does computeRuneClass.
var foldPages [len(classPages)]atomic.Pointer[[classPageSize]string]

// foldUnicode is the fold_unicode filter. It maps each character by itself, so a prefix stays a prefix. A term that it
// would erase is kept.
func foldUnicode(p *pipeline) {
	for i, t := range p.tokens {
		if t.combinedClasses&classUnicodeFoldChanges == 0 {
			continue
		}
		if t.combinedClasses&classNonASCII == 0 {
			p.lowercaseASCII(&p.tokens[i])
			continue
		}
		term, termStart := p.getTerm(t), len(p.termBytes)
		for start := 0; start < len(term); {
			size, _ := measureCharacter(term[start:])
			character := term[start : start+size]
			if _, firstSize := utf8.DecodeRune(character); firstSize < size {
				p.normalized = norm.NFKC.Append(p.normalized[:0], character...)
				character = p.normalized
			}
			for _, r := range string(character) {
				p.termBytes = append(p.termBytes, getFoldedRune(r)...)
			}
			p.attributeBytes(t, start)
			start += size
		}
		if len(p.termBytes) > termStart {
			p.replaceTerm(&p.tokens[i], termStart)
		}
	}
}

func getFoldedRune(r rune) string {
	page := foldPages[r/classPageSize].Load()
	if page == nil {
		page = new([classPageSize]string)
		for i := range page {
			page[i] = computeFoldedRune(r - r%classPageSize + rune(i))
		}
		foldPages[r/classPageSize].Store(page)
	}
	return page[r%classPageSize]
}

func computeFoldedRune(r rune) string {
	folded := string(r)
	// Each step can produce a character that an earlier one changes.
	for range 2 {
		// The round trip through upper case unifies the letters that case folding keeps apart, such as the Turkish i.
		folded = norm.NFKC.String(strings.ToLower(strings.ToUpper(cases.Fold().String(folded))))
		folded = string(appendFoldedCharacter(nil, []byte(folded)))
	}
	return strings.Map(func(r rune) rune {
		switch variant, found := letterVariants[r]; {
		case found:
			return variant
		case unicode.IsSpace(r) || isNukta(r):
			return -1
		case unicode.IsDigit(r):
			return '0' + getDigitValue(r)
		default:
			return r
		}
	}, folded)
}

// isNukta reports whether r is the dot of Indic letters for foreign sounds, which most writers omit. In Myanmar, the
// mark of its combining class is a tone.
func isNukta(r rune) bool {
	const nuktaCombiningClass = 7
	return norm.NFD.PropertiesString(string(r)).CCC() == nuktaCombiningClass && !unicode.Is(unicode.Myanmar, r)
}

// getDigitValue relies on Unicode's stability policy: decimal digits are encoded in contiguous ranges from 0 to 9.
func getDigitValue(digit rune) rune {
	zero := digit
	for unicode.IsDigit(zero - 1) {
		zero--
	}
	return (digit - zero) % 10
}
