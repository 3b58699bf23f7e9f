// Package jsonitems bounds the members and elements of JSON text before it is decoded. Each can take a hundred bytes
// of memory for three of text.
package jsonitems

import "bytes"

// MaxCount exceeds the items of any valid search, write or line of a backup.
const MaxCount = 1 << 18

// Count returns about the number of members and elements in text, which may be invalid.
func Count(text []byte) int {
	count, _ := scanItems(text, len(text))
	return count
}

// Truncate returns the prefix of text that has at most MaxCount items, and whether it omits any.
func Truncate(text []byte) (prefix []byte, isTruncated bool) {
	if len(text) <= MaxCount {
		return text, false
	}
	_, end := scanItems(text, MaxCount)
	return text[:end], end < len(text)
}

// scanItems counts the commas and opening brackets outside strings. end is the offset of the one after the first maxCount.
func scanItems(text []byte, maxCount int) (count, end int) {
	for ; end < len(text); end++ {
		switch text[end] {
		case '"':
			end = findStringEnd(text, end)
		case ',', '[', '{':
			if count == maxCount {
				return count, end
			}
			count++
		}
	}
	return count, len(text)
}

// findStringEnd returns the offset of the quote that ends the string at start, or len(text).
func findStringEnd(text []byte, start int) int {
	for {
		index := bytes.IndexByte(text[start+1:], '"')
		if index < 0 {
			return len(text)
		}
		content := text[start+1 : start+1+index]
		if start += 1 + index; (len(content)-len(bytes.TrimRight(content, `\`)))%2 == 0 {
			return start
		}
	}
}
