package analysis

import (
	"math"
	"slices"
)

const (
	// windowBytes is the amount of text that passes through each stage at a time, which keeps it in the L1 cache.
	windowBytes = 4096
	// maxRetainedWindowBytes bounds the scratch buffers that outlive a text with few separators.
	maxRetainedWindowBytes = 64 << 10
	// maxRetainedHTMLBytes is the longest source whose buffers are kept for the next one.
	maxRetainedHTMLBytes = 1 << 20
	// maxCachedPieceBytes excludes pieces that seldom repeat, such as CJK sentences and base64.
	maxCachedPieceBytes = 40
	// maxExpansionCount bounds Analyzer.expansions to 8 MiB.
	maxExpansionCount = 1 << 20
	// expansionFlag marks a value of Analyzer.pieces that is an index in Analyzer.expansions.
	expansionFlag = 1 << 31
)

var windowPadding = slices.Repeat([]byte{' '}, blockBytes+1)

// Field is an analyzed text. Terms, Positions, Starts and Ends have one element per token, as in Token.
type Field struct {
	Terms                   []TermID
	Positions, Starts, Ends []uint32
	Chunks                  []Chunk
	Variants                []FieldVariant // In the order of their tokens.
}

// FieldVariant is a Variant of the token at TokenIndex of a Field.
type FieldVariant struct {
	Term                   TermID
	TokenIndex, Start, End uint32
}

// Analyzer analyzes many texts with one scheme, with the same result as Scheme.Analyze and Scheme.SplitChunks.
// It cuts text into pieces, runs the tokenizer and the filters once per distinct piece, and caches the tokens.
// It is not safe for concurrent use.
type Analyzer struct {
	scheme     *Scheme
	cutter     *pieceCutter
	tokenize   tokenizer
	filters    []filter // Without the final stemmers, which vocabulary runs.
	vocabulary vocabulary

	// pieces maps a piece that is exactly one token to its TermID, and any other to an expansion.
	pieces     keyTable
	expansions []expansionEntry

	scratch scratchBuffers
	visible VisibleText
}

// expansionEntry is an element of an expansion, the cached analysis of a piece: an entry for each token, then a
// terminator whose position is the number of positions that the piece occupies. All numbers are relative to the piece.
type expansionEntry struct {
	term                 TermID
	start, end, position uint8
	kind                 entryKind
}

type entryKind uint8

const (
	entryToken entryKind = iota
	entryVariant
	entryTerminator
)

type scratchBuffers struct {
	window               []byte
	starts, ends, values []uint32
	keys                 []slot
	pipeline             pipeline
}

// NewAnalyzer returns an Analyzer that occupies about 16 KiB. Its caches grow on demand.
func NewAnalyzer(scheme *Scheme) *Analyzer {
	chain := getFilters(scheme.Analyzer.Filters)
	firstStemmer := len(chain)
	for firstStemmer > 0 && chain[firstStemmer-1].isStemmer {
		firstStemmer--
	}
	return &Analyzer{
		scheme:     scheme,
		cutter:     newPieceCutter(scheme.Analyzer),
		tokenize:   tokenizers[scheme.Analyzer.Tokenizer],
		filters:    chain[:firstStemmer],
		vocabulary: newVocabulary(chain[firstStemmer:]),
		pieces:     newKeyTable(),
	}
}

// GetTerm returns the term of id. The caller must not modify it. It stays valid after later calls.
func (a *Analyzer) GetTerm(id TermID) []byte {
	start, end := a.vocabulary.termOffsets[id], a.vocabulary.termOffsets[id+1]
	return a.vocabulary.termBytes[start:end:end]
}

// GetTermCount returns the number of assigned term IDs.
func (a *Analyzer) GetTermCount() int { return a.vocabulary.termIDs.keyCount }

// TrimCache discards all terms if they are past their bound. That invalidates every TermID, and GetTermCount becomes 0.
// Call it between batches: nothing else bounds the memory that terms occupy.
func (a *Analyzer) TrimCache() {
	if a.vocabulary.termIDs.isFull() {
		*a = *NewAnalyzer(a.scheme)
	}
}

// AnalyzeField overwrites field, reusing its buffers, with the tokens and chunks of text. It does not retain text.
func (a *Analyzer) AnalyzeField(text []byte, field *Field) {
	if a.scheme.Analyzer.StripHTML {
		a.analyzeHTML(text, field)
	} else {
		a.analyzePlainText(text, field)
	}
}

// GetTokens converts field, a result of AnalyzeField, to the form that Scheme.Analyze returns.
func (a *Analyzer) GetTokens(field *Field) []Token {
	termText, offsets := string(a.vocabulary.termBytes), a.vocabulary.termOffsets
	getTerm := func(id TermID) string { return termText[offsets[id]:offsets[id+1]] }
	tokens, variants := make([]Token, len(field.Terms)), make([]Variant, len(field.Variants))
	for i, id := range field.Terms {
		tokens[i] = Token{Term: getTerm(id), Start: int(field.Starts[i]), End: int(field.Ends[i]), Position: int(field.Positions[i])}
	}
	for i, variant := range field.Variants {
		token := &tokens[variant.TokenIndex]
		variants[i] = Variant{getTerm(variant.Term), int(variant.Start), int(variant.End)}
		token.Variants = variants[i-len(token.Variants) : i+1 : i+1]
	}
	return tokens
}

func (a *Analyzer) analyzePlainText(text []byte, field *Field) {
	field.setTokenCount(0)
	field.Variants = field.Variants[:0]
	position := uint32(0)
	for start := 0; start < len(text); {
		end := a.cutter.findSeparator(text, start+windowBytes)
		position = a.analyzeWindow(text[start:end], uint32(start), position, field)
		start = end
	}
	field.Chunks = a.scheme.Chunker.appendChunks(field.Chunks[:0], text, field.Starts)
	if cap(a.scratch.window) > maxRetainedWindowBytes {
		a.scratch = scratchBuffers{}
	}
}

// analyzeWindow appends the tokens of text, which begins at the given offset and position of the field,
// and returns the next position.
func (a *Analyzer) analyzeWindow(text []byte, offset, position uint32, field *Field) uint32 {
	window := append(append(a.scratch.window[:0], text...), windowPadding...)
	starts, ends := a.cutter.appendPieces(a.scratch.starts[:0], a.scratch.ends[:0], window, len(text))
	values := resizeSlice(a.scratch.values, len(starts))
	a.scratch.window, a.scratch.starts, a.scratch.ends, a.scratch.values = window, starts, ends, values
	a.scratch.keys = resizeSlice(a.scratch.keys, len(values))

	if a.pieces.isFull() || len(a.expansions) >= maxExpansionCount {
		// Eviction must precede the probe, whose results are indexes in a.expansions.
		a.pieces.removeAllKeys()
		a.expansions = a.expansions[:0]
	}
	a.pieces.probeHomeSlots(window, starts, ends, values, a.scratch.keys)
	for {
		count := field.appendWholePieces(values, starts, ends, offset, position)
		position += uint32(count)
		if count == len(values) {
			return position
		}
		start, end := starts[count], ends[count]
		position += a.appendPiece(window[start:end], values[count], offset+start, position, field)
		values, starts, ends = values[count+1:], starts[count+1:], ends[count+1:]
	}
}

// appendPiece appends the tokens of piece and returns the number of positions that it occupies.
// value is the result of probeHomeSlots.
func (a *Analyzer) appendPiece(piece []byte, value, offset, position uint32, field *Field) uint32 {
	if value == absentValue && len(piece) <= maxCachedPieceBytes {
		value = a.pieces.getValue(piece)
	}
	switch {
	case value == absentValue:
		return a.analyzePiece(piece, offset, position, field)
	case value < expansionFlag:
		field.appendToken(TermID(value), position, offset, offset+uint32(len(piece)))
		return 1
	}
	for index := value - expansionFlag; ; index++ {
		switch entry := a.expansions[index]; entry.kind {
		case entryToken:
			field.appendToken(entry.term, position+uint32(entry.position), offset+uint32(entry.start), offset+uint32(entry.end))
		case entryVariant:
			field.appendVariant(entry.term, offset+uint32(entry.start), offset+uint32(entry.end))
		case entryTerminator:
			return uint32(entry.position)
		}
	}
}

// analyzePiece is appendPiece for a piece that is not cached.
func (a *Analyzer) analyzePiece(piece []byte, offset, position uint32, field *Field) (positionCount uint32) {
	p := &a.scratch.pipeline
	p.tokenizeText(a.tokenize, piece)
	p.applyFilters(a.filters)
	firstToken, firstVariant := len(field.Terms), len(field.Variants)
	isRemoved, variantStart := false, 0
	for i, t := range p.tokens {
		if i%prefetchCount == 0 && len(p.tokens)-i > 2 {
			a.vocabulary.prefetchTerms(p, p.tokens[i:min(i+prefetchCount, len(p.tokens))])
		}
		term := p.getTerm(t)
		if t.kind == kindToken {
			positionCount, isRemoved, variantStart = positionCount+1, len(term) == 0, len(field.Variants)
		}
		if isRemoved || len(term) == 0 {
			continue
		}
		id := a.vocabulary.resolveTerm(term, t)
		if t.kind == kindToken {
			field.appendToken(id, position+positionCount-1, offset+t.start, offset+t.end)
		} else if id != field.Terms[len(field.Terms)-1] &&
			!slices.ContainsFunc(field.Variants[variantStart:], func(v FieldVariant) bool { return v.Term == id }) {
			field.appendVariant(id, offset+t.start, offset+t.end)
		}
	}
	if len(piece) > maxCachedPieceBytes || positionCount > math.MaxUint8 || len(a.expansions) >= maxExpansionCount {
		return positionCount
	}
	variants := field.Variants[firstVariant:]
	if positionCount == 1 && !isRemoved && len(variants) == 0 && int(field.Ends[firstToken]-field.Starts[firstToken]) == len(piece) {
		a.pieces.addKey(piece, uint32(field.Terms[firstToken]))
		return 1
	}
	a.pieces.addKey(piece, expansionFlag+uint32(len(a.expansions)))
	for i := firstToken; i < len(field.Terms); i++ {
		start, end := uint8(field.Starts[i]-offset), uint8(field.Ends[i]-offset)
		a.expansions = append(a.expansions, expansionEntry{field.Terms[i], start, end, uint8(field.Positions[i] - position), entryToken})
		for ; len(variants) > 0 && int(variants[0].TokenIndex) == i; variants = variants[1:] {
			start, end := uint8(variants[0].Start-offset), uint8(variants[0].End-offset)
			a.expansions = append(a.expansions, expansionEntry{variants[0].Term, start, end, 0, entryVariant})
		}
	}
	a.expansions = append(a.expansions, expansionEntry{position: uint8(positionCount), kind: entryTerminator})
	return positionCount
}

// appendWholePieces appends a token for each leading element of values that is a TermID, and returns their number.
func (f *Field) appendWholePieces(values, pieceStarts, pieceEnds []uint32, offset, position uint32) int {
	first := len(f.Terms)
	f.setTokenCount(first + len(values))
	terms, positions := f.Terms[first:][:len(values)], f.Positions[first:][:len(values)]
	starts, ends := f.Starts[first:][:len(values)], f.Ends[first:][:len(values)]
	pieceStarts, pieceEnds = pieceStarts[:len(values)], pieceEnds[:len(values)]
	for i, value := range values {
		if value >= expansionFlag {
			f.setTokenCount(first + i)
			return i
		}
		terms[i], positions[i] = TermID(value), position+uint32(i)
		starts[i], ends[i] = offset+pieceStarts[i], offset+pieceEnds[i]
	}
	return len(values)
}

func (f *Field) appendToken(term TermID, position, start, end uint32) {
	f.Terms = append(f.Terms, term)
	f.Positions = append(f.Positions, position)
	f.Starts = append(f.Starts, start)
	f.Ends = append(f.Ends, end)
}

// appendVariant adds a variant to the last token.
func (f *Field) appendVariant(term TermID, start, end uint32) {
	f.Variants = append(f.Variants, FieldVariant{term, uint32(len(f.Terms) - 1), start, end})
}

func (f *Field) setTokenCount(count int) {
	f.Terms = resizeSlice(f.Terms, count)
	f.Positions = resizeSlice(f.Positions, count)
	f.Starts = resizeSlice(f.Starts, count)
	f.Ends = resizeSlice(f.Ends, count)
}

// resizeSlice returns values with the given length. Added elements are unspecified.
func resizeSlice[T any](values []T, length int) []T {
	if length > cap(values) {
		values = append(values, make([]T, length-len(values))...)
	}
	return values[:length]
}
