package analysis

import (
	"encoding/binary"
	"iter"
	"math"
	"slices"
	"unsafe"

	"github.com/genswitch/genswitch/internal/base/document"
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
)

// A value of Analyzer.pieces without a flag is the term of a piece that is exactly one token.
const (
	// unstemmedFlag marks the term of such a token's only variant, whose stem is the token's term.
	unstemmedFlag = 1 << 30
	// expansionFlag marks an index in Analyzer.expansions.
	expansionFlag = 1 << 31
	// emptyExpansion is the value of a piece without a token.
	emptyExpansion = expansionFlag
)

var windowPadding = slices.Repeat([]byte{' '}, 2*blockBytes)

// Analyzer analyzes many texts with one scheme, with the same result as Scheme.Analyze and Scheme.SplitChunks.
// It cuts text into pieces, runs the tokenizer and the filters once per distinct piece, and caches the tokens.
// It is not safe for concurrent use.
type Analyzer struct {
	scheme      *Scheme
	cutter      *pieceCutter
	textFilters []textFilter
	tokenize    tokenizer
	filters     []filter // Without the final stemmers, which vocabulary runs.
	vocabulary  vocabulary

	runMode        runMode
	plainWordMode  plainWordMode
	keepsUnstemmed bool
	// omitsParts drops markers, and may drop the variants that span only a part of their token. Changing it requires removePieces.
	omitsParts bool

	pieces     keyTable
	expansions []expansionEntry

	scratch scratchBuffers
	visible VisibleText
	// filtered has the result of each of textFilters.
	filtered  [2]VisibleText
	respeller fieldRespeller
	section   sectionState
	// reservePipeline, unless nil, is TermSelector.ReservePipeline. If it returns false, the rest of the text is skipped.
	reservePipeline func(byteCount int) bool
}

// expansionEntry is an element of an expansion, the cached analysis of a piece. Offsets are relative to the piece.
type expansionEntry struct {
	term       TermID
	start, end uint8
	kind       entryKind
}

type entryKind uint8

const (
	entryToken entryKind = iota
	entryVariant
	entryGap
	entryEmpty
	// lastEntryFlag marks the end of an expansion.
	lastEntryFlag entryKind = 1 << 7
)

// window is a part of a text, followed by padding, and its pieces.
type window struct {
	text []byte
	// offset is that of text in the whole text, from whose start starts and ends count too.
	offset       uint32
	starts, ends []uint32
	values       []TermID

	masks      []blockMasks
	boundaries []uint64
	keys       []slot
}

func (w *window) getPiece(index int) []byte {
	return w.text[w.starts[index]-w.offset : w.ends[index]-w.offset]
}

// probeTable sets w.values to the values of the pieces in t. It may give absentValue for a key that is present.
func (w *window) probeTable(t *keyTable) {
	w.values, w.keys = resizeSlice(w.values, len(w.starts)), resizeSlice(w.keys, len(w.starts))
	t.probeBuckets(w.text, w.offset, w.starts, w.ends, w.values, w.keys)
}

type scratchBuffers struct {
	window, runTokens, runBigrams    window
	pipeline, tail                   pipeline
	variants                         []locatedTerm[TermID] // of one token
	flaggedIndexes, unstemmedIndexes []uint32
	missed                           []missedPiece
	pieceField                       Field
	word                             []byte
}

// NewAnalyzer returns an Analyzer that occupies about 16 KiB. Its caches grow on demand.
func NewAnalyzer(scheme *Scheme) *Analyzer {
	chain := getFilters(scheme.Analyzer.Filters)
	firstStemmer := len(chain)
	for firstStemmer > 0 && chain[firstStemmer-1].isStemmer {
		firstStemmer--
	}
	names := scheme.Analyzer.Filters[:firstStemmer]
	keepsUnstemmed := firstStemmer > 0 && names[firstStemmer-1] == filterKeepUnstemmed
	if keepsUnstemmed {
		names = names[:firstStemmer-1]
	}
	return &Analyzer{
		scheme:         scheme,
		cutter:         newPieceCutter(scheme.Analyzer),
		visible:        scheme.NewVisibleText(),
		textFilters:    scheme.Analyzer.getTextFilters(),
		tokenize:       scheme.getTokenizer(),
		respeller:      fieldRespeller{respeller: respeller{rules: scheme.Analyzer.getRespellingRules()}},
		filters:        chain[:firstStemmer],
		vocabulary:     newVocabulary(scheme.Analyzer.Filters[firstStemmer:]),
		runMode:        getRunMode(scheme.Analyzer),
		plainWordMode:  getPlainWordMode(names),
		keepsUnstemmed: keepsUnstemmed,
		expansions:     []expansionEntry{{kind: entryEmpty | lastEntryFlag}},
		pieces:         newKeyTable(),
	}
}

// GetTerm returns the term of id. The caller must not modify it. It stays valid after later calls.
func (a *Analyzer) GetTerm(id TermID) []byte {
	start, end := a.vocabulary.termOffsets[id], a.vocabulary.termOffsets[id+1]
	return a.vocabulary.termBytes[start:end:end]
}

// GetTermDigit returns the 4 bytes from offset on of the term of id, padded with zeros, as a big-endian number.
func (a *Analyzer) GetTermDigit(id TermID, offset int) uint32 {
	end := int(a.vocabulary.termOffsets[id+1])
	start := min(int(a.vocabulary.termOffsets[id])+offset, end)
	return binary.BigEndian.Uint32(a.vocabulary.termBytes[start:start+4]) &^ (math.MaxUint32 >> uint(8*(end-start)))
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
	a.AnalyzeContent(text, document.Undeclared, field)
}

// GetTokens converts field, a result of AnalyzeField, to the form that Scheme.Analyze returns.
func (a *Analyzer) GetTokens(field *Field) []Token {
	return slices.AppendSeq(make([]Token, 0, len(field.Terms)), a.IterateTokens(field))
}

// IterateTokens yields the elements of GetTokens without holding them all in memory.
func (a *Analyzer) IterateTokens(field *Field) iter.Seq[Token] {
	// The bytes of a term never change, so its string shares them.
	getTerm := func(id TermID) string {
		term := a.GetTerm(id)
		return unsafe.String(unsafe.SliceData(term), len(term))
	}
	return func(yield func(Token) bool) {
		variants := field.Variants
		for i, id := range field.Terms {
			token := Token{Term: getTerm(id), Start: int(field.Starts[i]), End: int(field.Ends[i]), Position: int(field.Positions[i])}
			for ; len(variants) > 0 && int(variants[0].TokenIndex) == i; variants = variants[1:] {
				if term := getTerm(variants[0].Term); !hasPartMarker(term) {
					token.Variants = append(token.Variants, Variant{Term: term, Start: int(variants[0].Start), End: int(variants[0].End)})
				}
			}
			if !yield(token) {
				return
			}
		}
	}
}

func (a *Analyzer) analyzePlainText(text []byte, field *Field) {
	if a.analyzeTokens(text, field); a.respeller.rules != (respellingRules{}) && !a.section.isStopped {
		a.addRespellings(text, field)
	}
	field.computePositions()
	field.Chunks = a.scheme.Chunker.appendChunks(field.Chunks[:0], text, field.Starts)
}

// analyzeTokens sets the tokens and the variants of field, without respellings.
func (a *Analyzer) analyzeTokens(text []byte, field *Field) {
	if a.analyzeWindows(text, field); a.scheme.mayHaveEmoji(text) {
		field.attachEmoji(text)
	}
}

// analyzeWindows is analyzeTokens with each emoji as a token.
func (a *Analyzer) analyzeWindows(text []byte, field *Field) {
	field.removeTokens()
	w := &a.scratch.window
	for start := 0; start < len(text) && a.checkSection(field); {
		start = a.cutter.loadWindow(w, text, start)
		a.analyzeWindow(w, field)
	}
	if cap(w.text) > maxRetainedWindowBytes {
		a.scratch = scratchBuffers{}
	}
}

func (a *Analyzer) analyzeWindow(w *window, field *Field) {
	if a.pieces.isFull() || len(a.expansions) >= maxExpansionCount {
		// Eviction must precede the probe, whose results are indexes in a.expansions.
		a.removePieces()
	}
	w.probeTable(&a.pieces)
	a.scratch.flaggedIndexes = appendFlaggedIndexes(a.scratch.flaggedIndexes[:0], w.values)
	a.resolveMisses(w, a.scratch.flaggedIndexes)
	first := 0
	for _, index := range a.scratch.flaggedIndexes {
		if w.values[index] < expansionFlag {
			continue
		}
		a.appendWholePieces(w, first, int(index), field)
		switch piece := w.getPiece(int(index)); {
		case w.values[index] != absentValue:
			a.appendExpansion(w.values[index], w.starts[index], field)
		case a.mayHaveRuns(piece):
			a.appendPieceWithRuns(piece, w.starts[index], field)
		default:
			a.appendUncachedPiece(piece, w.starts[index], field)
		}
		first = int(index) + 1
	}
	a.appendWholePieces(w, first, len(w.values), field)
}

func (a *Analyzer) removePieces() {
	a.pieces.removeAllKeys()
	a.expansions = a.expansions[:1]
}

func (a *Analyzer) mayHaveRuns(piece []byte) bool {
	return a.runMode != runsAsPieces && mayHaveNonASCII(piece)
}

// mayHaveNonASCII reports whether piece, a part of a window, or the bytes just after it have a byte outside ASCII.
func mayHaveNonASCII(piece []byte) bool {
	var union uint64
	for i := 0; i < len(piece); i += 8 {
		union |= binary.LittleEndian.Uint64(piece[i : i+8])
	}
	return union&0x8080808080808080 != 0
}

// appendFlaggedIndexes appends the indexes of the values with expansionFlag.
func appendFlaggedIndexes(indexes []uint32, values []TermID) []uint32 {
	indexes = resizeSlice(indexes, len(values)+kernelSlack)
	return indexes[:listIndexesWithBit(values, indexes, expansionFlag)]
}

// kernelSlack is the number of elements past its result that a kernel may overwrite.
const kernelSlack = 16

// listIndexesWithBitPortable writes the indexes of the values that have bit to indexes, and returns their number.
func listIndexesWithBitPortable(values []TermID, indexes []uint32, bit TermID) (count int) {
	for i, value := range values {
		indexes[count] = uint32(i)
		count += int(-int64(value&bit) >> 63 & 1) // A branch would often be mispredicted.
	}
	return count
}

// appendWholePieces appends the pieces of w from first to end, each of which is one token.
func (a *Analyzer) appendWholePieces(w *window, first, end int, field *Field) {
	firstToken := len(field.Terms)
	field.setTokenCount(firstToken + end - first)
	copy(field.Terms[firstToken:], w.values[first:end])
	copy(field.Starts[firstToken:], w.starts[first:end])
	copy(field.Ends[firstToken:], w.ends[first:end])
	if a.keepsUnstemmed {
		a.resolveUnstemmed(field, firstToken)
	}
}

// resolveUnstemmed replaces each term with unstemmedFlag, from firstToken on, by its stem and a variant.
func (a *Analyzer) resolveUnstemmed(field *Field, firstToken int) {
	terms, starts, ends, stems := field.Terms[firstToken:], field.Starts[firstToken:], field.Ends[firstToken:], a.vocabulary.stems
	a.scratch.unstemmedIndexes = resizeSlice(a.scratch.unstemmedIndexes[:0], len(terms)+kernelSlack)
	indexes := a.scratch.unstemmedIndexes[:listIndexesWithBit(terms, a.scratch.unstemmedIndexes, unstemmedFlag)]
	field.Variants = resizeSlice(field.Variants, len(field.Variants)+len(indexes))
	variants := field.Variants[len(field.Variants)-len(indexes):]
	for i, index := range indexes {
		term := terms[index] - unstemmedFlag
		terms[index], variants[i] = ^stems[term], FieldVariant{term, uint32(firstToken) + index, starts[index], ends[index]}
	}
}

func (a *Analyzer) appendExpansion(value TermID, offset uint32, field *Field) {
	for _, entry := range a.expansions[value-expansionFlag:] {
		field.appendEntry(entry.kind&^lastEntryFlag, entry.term, offset+uint32(entry.start), offset+uint32(entry.end))
		if entry.kind >= lastEntryFlag {
			return
		}
	}
}

// appendPiece appends the tokens of piece, which is at offset in the text, from the cache if possible.
func (a *Analyzer) appendPiece(piece []byte, offset uint32, field *Field) {
	if !a.isCacheable(piece) {
		a.appendUncachedPiece(piece, offset, field)
	} else if value := a.resolvePiece(piece); value >= expansionFlag {
		a.appendExpansion(value, offset, field)
	} else if field.appendEntry(entryToken, value, offset, offset+uint32(len(piece))); value >= unstemmedFlag {
		a.resolveUnstemmed(field, len(field.Terms)-1)
	}
}

func (a *Analyzer) runPipeline(p *pipeline, text []byte) {
	p.tokenizeText(a.tokenize, text)
	p.applyFilters(a.filters)
	a.scheme.closeEmojiGaps(p)
}

// appendPipelineTokens appends the tokens of a.scratch.pipeline to field and, if isCached, to a.expansions.
func (a *Analyzer) appendPipelineTokens(offset uint32, field *Field, isCached bool) {
	p := &a.scratch.pipeline
	appendEntry := func(kind entryKind, id TermID, source textRange) {
		if field.appendEntry(kind, id, offset+source.start, offset+source.end); isCached {
			a.expansions = append(a.expansions, expansionEntry{id, uint8(source.start), uint8(source.end), kind})
		}
	}
	for _, group := range p.iteratePositions {
		token := group[0]
		if token.termStart == token.termEnd {
			appendEntry(entryGap, 0, token.textRange)
			continue
		}
		// An earlier part stays, since it hides a later variant with the same term.
		for a.omitsParts && group[len(group)-1].textRange != token.textRange {
			group = group[:len(group)-1]
		}
		tokenID, firstVariant, variants := a.vocabulary.resolveTerm(p.getTerm(token), token), len(field.Variants), a.scratch.variants[:0]
		appendEntry(entryToken, tokenID, token.textRange)
		for _, t := range group[1:] {
			if t.termStart == t.termEnd {
				continue
			}
			id := a.vocabulary.resolveTerm(p.getTerm(t), t)
			variants = append(variants, locatedTerm[TermID]{id, t.textRange})
			if id != tokenID && !slices.ContainsFunc(field.Variants[firstVariant:], func(v FieldVariant) bool { return v.Term == id }) {
				appendEntry(entryVariant, id, t.textRange)
			}
		}
		if a.scratch.variants = variants; a.omitsParts {
			continue
		}
		visitMarkers(group, tokenID, variants, func(marked markedTerm[TermID]) {
			var term []byte
			if marked.hasTerm {
				term = a.GetTerm(marked.term)
			}
			a.vocabulary.word = marked.marker.appendVariant(a.vocabulary.word[:0], marked.ordinal, term)
			appendEntry(entryVariant, a.vocabulary.internTerm(a.vocabulary.word), token.textRange)
		})
	}
}
