package analysis

import (
	"sync/atomic"
	"unicode"
	"unicode/utf8"
	"unsafe"
)

// runeClass is a set of the Unicode properties that tokenizers and filters test.
// A rune has exactly one of the properties up to classOther.
type runeClass uint16

const (
	classUpper runeClass = 1 << iota
	classLower
	classCaseless // A letter that is neither upper nor lower case.
	classDigit    // Any number, not only a decimal digit.
	classMark
	classFormat // Invisible, such as a soft hyphen or a direction mark.
	classConnector
	classSpace
	classOther
	classNonASCII
	classCJK
	classUnspaced           // A letter of a script whose words are not delimited by spaces, or of Hangul, which attaches particles.
	classLowercaseChanges   // The lowercase filter changes the rune.
	classFoldChanges        // The fold_accents filter changes the rune, or may combine it with the previous one.
	classUnicodeFoldChanges // The same for the fold_unicode filter.

	classLetter       = classUpper | classLower | classCaseless
	classAlphanumeric = classLetter | classDigit
	classCategories   = classOther<<1 - 1
)

// unspacedScripts have the line break class SA or ID of UAX #14, and are not CJK.
var unspacedScripts = []*unicode.RangeTable{
	unicode.Thai, unicode.Lao, unicode.Khmer, unicode.Myanmar, unicode.Tai_Le, unicode.New_Tai_Lue, unicode.Tai_Tham, unicode.Tai_Viet,
	unicode.Bopomofo, unicode.Yi,
}

const classPageSize = utf8.RuneSelf

// classPages caches computeRuneClass. A page is computed on first use and is immutable afterwards.
var classPages [(unicode.MaxRune + 1) / classPageSize]atomic.Pointer[[classPageSize]runeClass]

// decodeRuneClass returns the class and the byte count of the first rune of text, which is valid UTF-8.
func decodeRuneClass(text []byte) (runeClass, int) {
	r, size := utf8.DecodeRune(text)
	return getRuneClass(r), size
}

func getRuneClass(r rune) runeClass {
	page := classPages[uint32(r)/classPageSize].Load()
	if page == nil {
		page = computeClassPage(r / classPageSize)
	}
	return page[uint32(r)%classPageSize]
}

func computeClassPage(pageIndex rune) *[classPageSize]runeClass {
	page := new([classPageSize]runeClass)
	for i := range page {
		page[i] = computeRuneClass(pageIndex*classPageSize + rune(i))
		if pageIndex > 0 {
			page[i] |= classNonASCII
		}
	}
	classPages[pageIndex].Store(page)
	return page
}

func computeRuneClass(r rune) runeClass {
	var class runeClass
	switch {
	case r >= 0x4e00 && r <= 0x9fff || r >= 0xac00 && r <= 0xd7a3:
		// The common Han characters and the Hangul syllables fill 250 pages, and no filter changes them.
		return classCaseless | classCJK | classUnspaced
	case isMark(r):
		class = classMark
	case unicode.IsUpper(r) || unicode.IsTitle(r):
		class = classUpper
	case unicode.IsLower(r):
		class = classLower
	case unicode.IsLetter(r):
		class = classCaseless
	case unicode.IsNumber(r):
		class = classDigit
	case unicode.Is(unicode.Cf, r):
		class = classFormat
	case unicode.Is(unicode.Pc, r):
		class = classConnector
	case unicode.IsSpace(r):
		class = classSpace
	default:
		class = classOther
	}
	// The prolonged sound marks and the closing mark belong to no script.
	if class&classAlphanumeric != 0 &&
		(unicode.In(r, unicode.Han, unicode.Hiragana, unicode.Katakana, unicode.Hangul) || r == 'ー' || r == 'ｰ' || r == '〆') {
		class |= classCJK
	}
	// Text copied from PDF files often has the Kangxi radical, a symbol, in place of the equal Han character.
	isKangxiRadical := r >= 0x2f00 && r <= 0x2fd5
	if class&classCJK != 0 || isKangxiRadical || class&classLetter != 0 && unicode.In(r, unspacedScripts...) {
		class |= classUnspaced
	}
	if isMark(r) || isTrailingJamo(r) || getFoldedRune(r) != string(r) {
		class |= classUnicodeFoldChanges
	}
	if lowercaseRune(r) != r {
		class |= classLowercaseChanges
	}
	if isChangedByFolding(r) {
		class |= classFoldChanges
	}
	return class
}

// isMark reports whether r is a combining mark or a halfwidth kana voicing mark, which Unicode lists as a letter.
func isMark(r rune) bool { return unicode.IsMark(r) || r == '\uff9e' || r == '\uff9f' }

// combineClasses returns the union of the classes of the runes of text.
func combineClasses(text []byte) runeClass {
	var union runeClass
	// A conversion would copy text, which can be one token of 80 MB.
	for _, r := range unsafe.String(unsafe.SliceData(text), len(text)) {
		union |= getRuneClass(r)
	}
	return union
}
