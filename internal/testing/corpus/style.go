package corpus

import "fmt"

// Style selects what most of a synthetic text consists of.
type Style string

// Styles of a synthetic corpus. The zero value is StyleProse.
const (
	StyleProse Style = "prose"
	// StyleCJK is four fifths unspaced Japanese.
	StyleCJK Style = "cjk"
	// StyleLogs is four fifths pasted logs, each with identifiers that occur nowhere else.
	StyleLogs Style = "logs"
)

// GetStyles returns all styles.
func GetStyles() []Style { return []Style{StyleProse, StyleCJK, StyleLogs} }

// writeStyledBlock writes a block that is particular to style, or returns false for an ordinary one.
func (w *textWriter) writeStyledBlock(style Style) bool {
	if style != StyleCJK && style != StyleLogs || w.random.IntN(5) == 0 {
		return false
	}
	if style == StyleCJK {
		for range 20 + w.random.IntN(60) {
			w.writeJapaneseWord(uint64(getZipfRank(w.random.Float64(), headStemCount, 1)))
		}
	} else {
		w.writeLog()
		w.text = fmt.Appendf(w.text, " trace_id=%016x%016x", w.bits.Uint64(), w.bits.Uint64())
	}
	return true
}
