package analysis

import (
	"bytes"
	"cmp"
	"slices"
	"unicode"
	"unicode/utf8"
)

// An emoji is a token of the words tokenizer, so that a query can find it. A phrase must skip it like any other symbol,
// so every emoji but a text's first token then becomes a variant of the token before it.

func (s *Scheme) keepsPictographs() bool {
	return s.Analyzer.Tokenizer == tokenizerWords && slices.Contains(s.Analyzer.Filters, filterKeepEmoji)
}

func (s *Scheme) getTokenizer() tokenizer {
	if s.keepsPictographs() {
		return func(p *pipeline, start, end int) { splitWords(p, start, end, measurePictograph) }
	}
	return tokenizers[s.Analyzer.Tokenizer]
}

// measurePictograph is measureSymbol under keep_emoji, where an emoji needs no presentation selector.
func measurePictograph(text []byte) (size int, isEmoji bool) {
	if size, isEmoji = measureSymbol(text); isEmoji {
		return size, true
	}
	first, _ := utf8.DecodeRune(text)
	if second, secondSize := utf8.DecodeRune(text[size:]); unicode.Is(unicode.Regional_Indicator, first) && unicode.Is(unicode.Regional_Indicator, second) {
		return size + secondSize, true // A flag.
	}
	return size, isPictograph(first)
}

// isPictograph reports whether r is a symbol of the Unicode blocks that hold emoji. Skin tones are not.
func isPictograph(r rune) bool {
	return (0x1f1e6 <= r && r <= 0x1f1ff || 0x1f300 <= r && r <= 0x1faff || 0x2600 <= r && r <= 0x27bf || 0x2b00 <= r && r <= 0x2b55 ||
		0x23e9 <= r && r <= 0x23fa || r == '⌚' || r == '⌛') && !unicode.In(r, unicode.Sk, unicode.P, unicode.N, unicode.Sm)
}

// mayHaveEmoji reports whether s can find an emoji in text.
func (s *Scheme) mayHaveEmoji(text []byte) bool {
	const selectorPrefix, keycap = "\xef\xb8", "\u20e3"
	if s.Analyzer.Tokenizer != tokenizerWords {
		return false
	}
	return bytes.Contains(text, []byte(selectorPrefix)) || bytes.Contains(text, []byte(keycap)) ||
		(hasPictograph(text, 0xf0) || hasPictograph(text, 0xe2)) && s.keepsPictographs()
}

func hasPictograph(text []byte, firstByte byte) bool {
	for index := bytes.IndexByte(text, firstByte); index >= 0; index = bytes.IndexByte(text, firstByte) {
		if r, _ := utf8.DecodeRune(text[index:]); isPictograph(r) {
			return true
		}
		text = text[index+1:]
	}
	return false
}

func isEmoji(tokenText []byte) bool {
	size, isEmoji := measurePictograph(tokenText)
	return isEmoji && size == len(tokenText)
}

// attachEmoji turns the emoji among tokens, which are those of text, into variants.
func attachEmoji(text []byte, tokens []Token) []Token {
	kept, lastTerms := tokens[:0], map[string]bool(nil)
	for i, token := range tokens {
		if i == 0 || !isEmoji(text[token.Start:token.End]) {
			token.Position -= i - len(kept)
			kept, lastTerms = append(kept, token), nil
			continue
		}
		last := &kept[len(kept)-1]
		if lastTerms == nil {
			lastTerms = map[string]bool{last.Term: true}
			for _, variant := range last.Variants {
				lastTerms[variant.Term] = true
			}
		}
		for _, variant := range append([]Variant{{Term: token.Term, Start: token.Start, End: token.End}}, token.Variants...) {
			if !lastTerms[variant.Term] {
				last.Variants, lastTerms[variant.Term] = append(last.Variants, variant), true
			}
		}
	}
	return kept
}

// attachEmoji is the function of that name for a field whose positions have not been computed.
func (f *Field) attachEmoji(text []byte) {
	source, lastTokenCounts := *f, map[TermID]int{}
	f.setTokenCount(0)
	f.Variants, f.gaps = nil, f.gaps[:0]
	addTerm := func(kind entryKind, term TermID, start, end uint32) {
		if kind == entryToken || lastTokenCounts[term] != len(f.Terms) {
			f.appendEntry(kind, term, start, end)
			lastTokenCounts[term] = len(f.Terms)
		}
	}
	for i, term := range source.Terms {
		for ; len(source.gaps) > 0 && int(source.gaps[0]) == i; source.gaps = source.gaps[1:] {
			f.appendEntry(entryGap, 0, 0, 0)
		}
		kind := entryToken
		if i > 0 && isEmoji(text[source.Starts[i]:source.Ends[i]]) {
			kind = entryVariant
		}
		addTerm(kind, term, source.Starts[i], source.Ends[i])
		for ; len(source.Variants) > 0 && int(source.Variants[0].TokenIndex) == i; source.Variants = source.Variants[1:] {
			addTerm(entryVariant, source.Variants[0].Term, source.Variants[0].Start, source.Variants[0].End)
		}
	}
}

// closeEmojiGaps deletes the positions of the emoji that a filter has removed from p.
func (s *Scheme) closeEmojiGaps(p *pipeline) {
	text := p.termBytes[:p.textBytes]
	if !s.mayHaveEmoji(text) {
		return
	}
	kept := p.tokens[:0]
	for _, group := range p.iteratePositions {
		if t := group[0]; t.termStart == t.termEnd {
			wordSize, _ := measureWord(text[t.start:])
			if _, isEmoji := measurePictograph(text[t.start:]); isEmoji && wordSize == 0 {
				continue
			}
		}
		kept = append(kept, group...)
	}
	p.tokens = kept
}

// removeEmoji returns a word or phrase of a query with spaces for its emoji, or its first emoji if it has no other term.
func (a *queryAnalysis) removeEmoji(text string) string {
	result := []byte(text)
	if !a.scheme.mayHaveEmoji(result) {
		return text
	}
	a.pipeline.tokenizeText(a.scheme.getTokenizer(), result)
	var firstEmoji string
	for _, t := range a.pipeline.tokens {
		if tokenText := result[t.start:t.end]; isEmoji(tokenText) {
			firstEmoji = cmp.Or(firstEmoji, text[t.start:t.end])
			copy(tokenText, bytes.Repeat([]byte(" "), len(tokenText)))
		}
	}
	if firstEmoji != "" && len(a.analyzeSequence(string(result), a.isPrefix).Terms) == 0 {
		return firstEmoji
	}
	return string(result)
}
