package analysis

import (
	"bytes"
	"math"
	"slices"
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

const (
	// prefixTerminator ends a variant that only a prefix is to match.
	prefixTerminator = '*'
	// maxComposedBytes covers the runes of any decomposed letter or Hangul syllable.
	maxComposedBytes = 9
	// maxComposedCharacterCount bounds pipeline.composedCharacters.
	maxComposedCharacterCount = 4096
	// maxFoldedBytes bounds a term that no later filter splits or rewrites, and that is therefore cut to MaxTermBytes. A ligature
	// folds to ten times its bytes. No term of a query reaches this length.
	maxFoldedBytes = 256 << 10
)

// foldUnicode is the fold_unicode filter. It maps each character by itself, so a prefix that ends between two
// characters stays a prefix. A term that it would erase is kept. Of the folded characters beyond maxBytes, it keeps only the classes.
func foldUnicode(p *pipeline, maxBytes int) {
	for _, t := range p.takeTokens() {
		p.tokens = append(p.tokens, t)
		switch folded := &p.tokens[len(p.tokens)-1]; {
		case t.combinedClasses&classUnicodeFoldChanges == 0:
		case t.combinedClasses&classNonASCII == 0:
			p.lowercaseASCII(folded)
		default:
			*folded = p.foldPrefix(t, len(p.getTerm(t)), maxBytes)
			p.addPrefixVariants(t)
		}
	}
}

// foldCharacter appends the folded form of a rune and the marks or jamo after it.
func (p *pipeline) foldCharacter(folded, character []byte) []byte {
	if _, firstSize := utf8.DecodeRune(character); firstSize < len(character) {
		character = p.composeCharacter(character)
	}
	for _, r := range string(character) {
		folded = append(folded, getFoldedRune(r)...)
	}
	return folded
}

// composeCharacter returns the NFKC form of character, which is slow to compute.
func (p *pipeline) composeCharacter(character []byte) []byte {
	composed, found := p.composedCharacters[string(character)]
	if found {
		return composed
	}
	if p.composedCharacters == nil || len(p.composedCharacters) == maxComposedCharacterCount {
		p.composedCharacters = map[string][]byte{}
	}
	if composed = norm.NFKC.Append(nil, character...); len(character) <= maxComposedBytes {
		p.composedCharacters[string(character)] = composed
	}
	return composed
}

// reserveFoldedBytes allocates the folded form of a long term at once. Growing to it would take over twice the memory.
func (p *pipeline) reserveFoldedBytes(term []byte) {
	const variantBytes = sectionBytes
	p.termBytes = slices.Grow(p.termBytes, measureFoldedBytes(term)+variantBytes)
}

func measureFoldedBytes(text []byte) (byteCount int) {
	for _, r := range string(text) {
		byteCount += len(getFoldedRune(r))
	}
	return byteCount
}

// foldPrefix returns t with the first byteCount bytes of its term, folded, at the end of p.termBytes.
func (p *pipeline) foldPrefix(t pendingToken, byteCount, maxBytes int) pendingToken {
	term, termStart := p.getTerm(t)[:byteCount], len(p.termBytes)
	if len(term) > sectionBytes && maxBytes == math.MaxInt {
		p.reserveFoldedBytes(term)
	}
	var omittedClasses runeClass
	for start := 0; start < len(term); {
		size, _ := measureCharacter(term[start:])
		end := len(p.termBytes)
		if p.termBytes = p.foldCharacter(p.termBytes, term[start:start+size]); end-termStart > maxBytes {
			omittedClasses, p.termBytes = omittedClasses|combineClasses(p.termBytes[end:]), p.termBytes[:end]
		}
		p.attributeBytes(t, start)
		start += size
	}
	if len(p.termBytes) == termStart {
		p.copyTermPrefix(t, byteCount)
	}
	p.replaceTerm(&t, termStart)
	t.combinedClasses |= omittedClasses
	return t
}

// addPrefixVariants adds a variant for each prefix of the unfolded term of t that does not fold to a prefix of the folded
// term. Such a prefix has only runes that folding erases, or ends within a character whose runes are composed.
func (p *pipeline) addPrefixVariants(t pendingToken) {
	term := cutTerm(p.getTerm(t))
	addVariant := func(byteCount int) {
		variant := p.foldPrefix(t, byteCount, math.MaxInt)
		p.termBytes = append(p.termBytes, prefixTerminator)
		p.attributeBytes(t, byteCount)
		p.replaceTerm(&variant, int(variant.termStart))
		variant.kind = kindUnstemmed
		p.tokens = append(p.tokens, variant)
	}
	if erasedBytes := bytes.IndexFunc(term, func(r rune) bool { return getFoldedRune(r) != "" }); erasedBytes > 0 {
		addVariant(erasedBytes)
	}
	var wholeBuffer, partBuffer [4 * maxComposedBytes]byte
	for start := 0; start < len(term); {
		size, _ := measureCharacter(term[start:])
		character := term[start : start+size]
		var whole []byte
		for offset := 1; offset < min(size, maxComposedBytes); offset++ {
			if !utf8.RuneStart(character[offset]) {
				continue
			}
			if whole == nil {
				whole = p.foldCharacter(wholeBuffer[:0], character)
			}
			if !bytes.HasPrefix(whole, p.foldCharacter(partBuffer[:0], character[:offset])) {
				addVariant(start + offset)
			}
		}
		start += size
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
