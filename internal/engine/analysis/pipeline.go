package analysis

import (
	"slices"
	"unicode/utf8"

	"github.com/blevesearch/snowballstem"

	"github.com/genswitch/genswitch/api"
)

// MaxTermBytes is the length to which terms are cut, at a rune boundary.
const MaxTermBytes = 255

// Token is one occurrence of a term. Start and End are byte offsets in the analyzed text, and End is exclusive.
// Within one text, Start never decreases and Position strictly increases.
// Its variants are distinct from each other and from its term.
type Token = api.Token

// Variant is a further term at the position of a token, such as a part of an identifier or the form before stemming.
// It counts in the frequencies of its own term, but in no length and no window.
type Variant = api.Variant

// Analyze returns the tokens of text, which must be shorter than 1 GiB. Invalid UTF-8 separates tokens, so every
// term is valid UTF-8. Analyze keeps no state and is safe for concurrent use.
func (s *Scheme) Analyze(text []byte) []Token {
	tokens := s.AnalyzeWithMarkers(text)
	for i, token := range tokens {
		tokens[i].Variants = slices.DeleteFunc(token.Variants, func(v Variant) bool { return hasPartMarker(v.Term) })
	}
	return tokens
}

// AnalyzeWithMarkers is Analyze with the variants that have a PartMarker, which only an index needs.
func (s *Scheme) AnalyzeWithMarkers(text []byte) []Token {
	if s.Analyzer.StripHTML {
		return s.analyzeHTML(text)
	}
	return s.analyzeFiltered(text, s.Analyzer.getTextFilters())
}

// analyzeTokens is AnalyzeWithMarkers for plain text, without respellings.
func (s *Scheme) analyzeTokens(text []byte) []Token {
	var p pipeline
	p.tokenizeText(s.getTokenizer(), text)
	p.applyFilters(getFilters(s.Analyzer.Filters))
	s.closeEmojiGaps(&p)
	tokens := make([]Token, 0, len(p.tokens))
	for position, group := range p.iteratePositions {
		t := group[0]
		token := Token{Term: string(cutTerm(p.getTerm(t))), Start: int(t.start), End: int(t.end), Position: position}
		if token.Term == "" {
			continue
		}
		var variants []locatedTerm[string]
		for _, t := range group[1:] {
			term := string(cutTerm(p.getTerm(t)))
			if term == "" {
				continue
			}
			variants = append(variants, locatedTerm[string]{term, t.textRange})
			if term != token.Term && !slices.ContainsFunc(token.Variants, func(v Variant) bool { return v.Term == term }) {
				token.Variants = append(token.Variants, Variant{Term: term, Start: int(t.start), End: int(t.end)})
			}
		}
		visitMarkers(group, token.Term, variants, func(marked markedTerm[string]) {
			term := marked.marker.appendVariant(nil, marked.ordinal, []byte(marked.term))
			token.Variants = append(token.Variants, Variant{Term: string(term), Start: token.Start, End: token.End})
		})
		tokens = append(tokens, token)
	}
	if s.mayHaveEmoji(text) {
		return attachEmoji(text, tokens)
	}
	return tokens
}

func cutTerm(term []byte) []byte {
	if len(term) <= MaxTermBytes {
		return term
	}
	end := MaxTermBytes
	for !utf8.RuneStart(term[end]) {
		end--
	}
	return term[:end]
}

// cutClassifiedTerm is cutTerm for a term with known combined classes, which it keeps exact.
func cutClassifiedTerm(term []byte, classes runeClass) ([]byte, runeClass) {
	if len(term) > MaxTermBytes {
		term = cutTerm(term)
		classes = combineClasses(term)
	}
	return term, classes
}

// tokenKind tells tokens from variants, and variants by their origin.
type tokenKind uint8

const (
	kindToken    tokenKind = iota
	kindBigram             // The character of the token and the next one. A query uses it in place of both.
	kindName               // The token and its symbols. A query uses it in place of the token.
	kindJoined             // The token and those that follow it after invisible characters.
	kindPart               // A part of an identifier.
	kindPartPair           // Two adjacent parts. They record the order of the parts, which share one position.
	kindUnstemmed
)

// pendingToken is a token or a variant between filters. In pipeline.tokens, each token is followed by its variants. A
// removed token stays there with an empty term, which is what leaves a position gap.
//
// The ranges are embedded because the compiler keeps a struct in registers only up to four fields.
type pendingToken struct {
	termRange
	textRange
	combinedClasses runeClass // Union over the term's runes, so that a filter can skip a term without decoding it.
	kind            tokenKind
}

// termRange is a range of pipeline.termBytes, and textRange one of the text.
type (
	termRange struct{ termStart, termEnd uint32 }
	textRange struct{ start, end uint32 }
)

// pipeline holds the tokens of one text while filters transform them. Its buffers are reused between texts.
type pipeline struct {
	tokens, spareTokens []pendingToken
	// termBytes is the text, followed by every term that a filter rewrote.
	termBytes []byte
	textBytes uint32
	// sourceOffsets keeps offsets exact when a filter splits a term whose length an earlier filter changed.
	sourceOffsets sourceOffsets

	composedCharacters map[string][]byte // The cache of composeCharacter.
	stemmerEnvironment snowballstem.Env
}

// loadText replaces the content of p with a copy of text and no tokens.
func (p *pipeline) loadText(text []byte) {
	p.tokens, p.sourceOffsets = p.tokens[:0], sourceOffsets{p.sourceOffsets.runs[:0], uint32(len(text))}
	p.termBytes, p.textBytes = append(p.termBytes[:0], text...), uint32(len(text))
}

// tokenizeText replaces the content of p with the unfiltered tokens of text.
func (p *pipeline) tokenizeText(tokenize tokenizer, text []byte) {
	p.loadText(text)
	if classes := combineClasses(text); classes != 0 && classes&(classCategories&^classAlphanumeric|classNonASCII) == 0 {
		p.addToken(0, len(text), classes) // ASCII letters and digits are one token to every tokenizer.
		return
	}
	if utf8.Valid(text) {
		tokenize(p, 0, len(text))
		return
	}
	runStart := 0
	for offset := 0; offset < len(text); {
		r, size := utf8.DecodeRune(text[offset:])
		if r == utf8.RuneError && size == 1 {
			tokenize(p, runStart, offset)
			runStart = offset + 1
		}
		offset += size
	}
	tokenize(p, runStart, len(text))
}

func (p *pipeline) applyFilters(chain []filter) {
	for _, f := range chain {
		f.apply(p)
	}
}

// addToken appends the bytes from start to end of the text as a token.
func (p *pipeline) addToken(start, end int, classes runeClass) {
	p.addVariant(start, end, classes, kindToken)
}

// addVariant appends the bytes from start to end of the text as a variant of the last token.
func (p *pipeline) addVariant(start, end int, classes runeClass, kind tokenKind) {
	t := pendingToken{termRange{uint32(start), uint32(end)}, textRange{uint32(start), uint32(end)}, classes, kind}
	p.tokens = append(reserveSlice(p.tokens, 1), t)
}

// iteratePositions yields each position, and its token followed by its variants.
func (p *pipeline) iteratePositions(yield func(position int, group []pendingToken) bool) {
	for position, start, end := 0, 0, 1; start < len(p.tokens); position, start, end = position+1, end, end+1 {
		for end < len(p.tokens) && p.tokens[end].kind != kindToken {
			end++
		}
		if !yield(position, p.tokens[start:end]) {
			return
		}
	}
}

// takeTokens empties p.tokens and returns its previous content, which is valid until the next call.
func (p *pipeline) takeTokens() []pendingToken {
	p.tokens, p.spareTokens = reserveSlice(p.spareTokens[:0], len(p.tokens)), p.tokens
	return p.spareTokens
}

// takeTokensWithoutVariants is takeTokens for a filter that splits tokens, whose variants would have no position.
func (p *pipeline) takeTokensWithoutVariants() []pendingToken {
	return slices.DeleteFunc(p.takeTokens(), func(t pendingToken) bool { return t.kind != kindToken })
}

func (p *pipeline) getTerm(t pendingToken) []byte { return p.termBytes[t.termStart:t.termEnd] }

// getSourceOffset returns the text offset that corresponds to the rune boundary at index in the term of t.
func (p *pipeline) getSourceOffset(t pendingToken, index int) uint32 {
	switch offset := t.termStart + uint32(index); {
	case index == 0:
		return t.start
	case offset >= t.termEnd:
		return t.end
	case offset < p.textBytes:
		return offset
	default:
		return p.sourceOffsets.getOffset(offset)
	}
}

// sliceToken returns the token for the bytes from start to end of the term of t.
func (p *pipeline) sliceToken(t pendingToken, start, end int, classes runeClass) pendingToken {
	if end-start == int(t.termEnd-t.termStart) {
		return t
	}
	return pendingToken{
		termRange{t.termStart + uint32(start), t.termStart + uint32(end)},
		textRange{p.getSourceOffset(t, start), p.getSourceOffset(t, end)}, classes, t.kind,
	}
}

// attributeBytes records that all bytes appended to termBytes since the last call come from index in the term of t.
func (p *pipeline) attributeBytes(t pendingToken, index int) {
	p.sourceOffsets.extendTo(uint32(len(p.termBytes)), p.getSourceOffset(t, index))
}

// copyTermPrefix appends the first byteCount bytes of the term of t to termBytes.
func (p *pipeline) copyTermPrefix(t pendingToken, byteCount int) {
	p.termBytes = append(p.termBytes, p.getTerm(t)[:byteCount]...)
	for i := range byteCount {
		p.sourceOffsets.extendTo(p.sourceOffsets.end+1, p.getSourceOffset(t, i))
	}
}

// replaceTerm makes termBytes[termStart:] the term of t.
func (p *pipeline) replaceTerm(t *pendingToken, termStart int) {
	t.termStart, t.termEnd = uint32(termStart), uint32(len(p.termBytes))
	t.combinedClasses = combineClasses(p.termBytes[termStart:])
}
