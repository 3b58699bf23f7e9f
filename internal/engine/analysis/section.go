package analysis

import (
	"cmp"
	"slices"

	"github.com/genswitch/genswitch/internal/base/document"
)

// A Field and the vocabulary take over 100 bytes for each byte of some texts, such as Base64 under identifier_parts. Such a text is
// analyzed in sections, each with a vocabulary of its own. A section ends at about these counts, which take 30 MiB.
const (
	maxSectionOccurrenceCount = 1 << 19
	maxSectionTermCount       = 1 << 17
	// maxSectionRespellingCount bounds the respellings that are analyzed at once. Each can have about 100 variants.
	maxSectionRespellingCount = 512
	// selectionDivisor shortens the sections of AnalyzeSelected, which many searches can run at once.
	selectionDivisor = 8
)

// SelectionBytes is about the memory that AnalyzeSelected takes for its sections.
const SelectionBytes = 12 << 20

// sectionSize is the counts at which a section ends.
type sectionSize struct{ occurrenceCount, termCount int }

var (
	indexSectionSize     = sectionSize{maxSectionOccurrenceCount, maxSectionTermCount}
	selectionSectionSize = sectionSize{maxSectionOccurrenceCount / selectionDivisor, maxSectionTermCount / selectionDivisor}
)

func (a *Analyzer) isSectionFull(occurrenceCount int, size sectionSize) bool {
	return occurrenceCount >= size.occurrenceCount || a.GetTermCount() >= size.termCount
}

// sectionState ends the sections of the text that an Analyzer is analyzing. The zero value has no sections.
type sectionState struct {
	// endSection may empty the field and the vocabulary. If it returns false, the rest of the text is skipped.
	endSection func(*Field) bool
	size       sectionSize
	isStopped  bool
}

// checkSection ends the section if it is full, and reports whether the analysis continues.
func (a *Analyzer) checkSection(field *Field) bool {
	s := &a.section
	if s.endSection != nil && !s.isStopped && a.isSectionFull(len(field.Terms)+len(field.Variants), s.size) {
		s.isStopped = !s.endSection(field)
	}
	return !s.isStopped
}

// checkSectionInPiece is checkSection within a long piece. Other pieces of the window would hold IDs of the discarded vocabulary.
func (a *Analyzer) checkSectionInPiece(field *Field) bool {
	return len(a.scratch.window.starts) > 1 || a.checkSection(field)
}

// TryAnalyzeContent is AnalyzeContent for a text of one section. Otherwise it returns false, and leaves field empty.
func (a *Analyzer) TryAnalyzeContent(source []byte, contentType document.ContentType, field *Field) bool {
	return a.analyzeUntilStopped(source, contentType, field, indexSectionSize, func(*Field) bool { return false })
}

// AnalyzeChecked is AnalyzeContent that passes the size of its result to check after each section. After an error, field is empty.
func (a *Analyzer) AnalyzeChecked(source []byte, contentType document.ContentType, field *Field, check SectionCheck) (err error) {
	a.analyzeUntilStopped(source, contentType, field, selectionSectionSize, func(*Field) bool {
		a.section.size = sectionSize{len(field.Terms) + len(field.Variants) + selectionSectionSize.occurrenceCount, a.GetTermCount() + selectionSectionSize.termCount}
		err = check(len(field.Terms), len(field.Variants), a.GetTermCount())
		return err == nil
	})
	return err
}

func (a *Analyzer) analyzeUntilStopped(source []byte, contentType document.ContentType, field *Field, size sectionSize, endSection func(*Field) bool) bool {
	size.termCount += a.GetTermCount()
	a.section = sectionState{endSection: endSection, size: size}
	a.AnalyzeContent(source, contentType, field)
	isComplete := !a.section.isStopped
	if a.section = (sectionState{}); !isComplete {
		*field = Field{}
	}
	return isComplete
}

// SectionVisitor receives the tokens and variants of a section, in the order of their tokens. analyzer has their terms, until the call
// returns. A later occurrence may repeat a term at the same token, and is then to be ignored. A later section may start at an earlier token.
type SectionVisitor func(analyzer *Analyzer, occurrences []FieldVariant) error

// AnalyzeSections is Analyzer.AnalyzeContent in about 16 bytes for each token, whatever its terms and variants. It passes those to
// visit, with offsets in the visible text, once field has their positions. field gets no variants, and all its Terms are 0.
func (s *Scheme) AnalyzeSections(source []byte, contentType document.ContentType, field *Field, visit SectionVisitor) (err error) {
	a := NewAnalyzer(s)
	a.analyzeVisibleText(source, contentType, field, func(text []byte, field *Field) {
		err = newSectionReader(a, text, field, visit, indexSectionSize).readSections()
	})
	return err
}

// sectionReader is the state of AnalyzeSections for a plain text.
type sectionReader struct {
	analyzer    *Analyzer
	text        []byte
	hasEmoji    bool
	field       *Field
	gapCount    uint32
	occurrences []FieldVariant
	size        sectionSize
	visit       SectionVisitor
	err         error
}

func newSectionReader(a *Analyzer, text []byte, field *Field, visit SectionVisitor, size sectionSize) *sectionReader {
	*field = Field{}
	return &sectionReader{analyzer: a, text: text, hasEmoji: a.scheme.mayHaveEmoji(text), field: field, size: size, visit: visit}
}

func (r *sectionReader) readSections() error {
	a, f := r.analyzer, r.field
	var section Field
	a.section = sectionState{endSection: r.takeTokens, size: r.size}
	a.analyzeWindows(r.text, &section)
	a.section = sectionState{}
	if r.err == nil && r.takeTokens(&section) && a.respeller.rules != (respellingRules{}) {
		r.readRespellings()
	}
	if r.err != nil {
		*f = Field{}
		return r.err
	}
	f.Terms, f.Chunks = make([]TermID, len(f.Starts)), a.scheme.Chunker.appendChunks(nil, r.text, f.Starts)
	return nil
}

// takeTokens moves the tokens of section to r.field, and visits them. It does the work of Field.attachEmoji and Field.computePositions.
func (r *sectionReader) takeTokens(section *Field) bool {
	f, variants, gaps := r.field, section.Variants, section.gaps
	r.occurrences = reserveSlice(r.occurrences, len(section.Terms)+len(variants))
	for i, term := range section.Terms {
		for ; len(gaps) > 0 && int(gaps[0]) == i; gaps = gaps[1:] {
			r.gapCount++
		}
		start, end := section.Starts[i], section.Ends[i]
		if !r.hasEmoji || len(f.Starts) == 0 || !isEmoji(r.text[start:end]) {
			f.Positions = append(f.Positions, uint32(len(f.Starts))+r.gapCount)
			f.Starts, f.Ends = append(f.Starts, start), append(f.Ends, end)
		}
		token := uint32(len(f.Starts) - 1)
		r.occurrences = append(r.occurrences, FieldVariant{term, token, start, end})
		for ; len(variants) > 0 && int(variants[0].TokenIndex) == i; variants = variants[1:] {
			r.occurrences = append(r.occurrences, FieldVariant{variants[0].Term, token, variants[0].Start, variants[0].End})
		}
	}
	r.gapCount += uint32(len(gaps))
	section.removeTokens()
	return r.visitOccurrences()
}

func (r *sectionReader) visitOccurrences() bool {
	if r.err == nil && len(r.occurrences) > 0 {
		r.err = r.visit(r.analyzer, r.occurrences)
	}
	r.occurrences = r.occurrences[:0]
	r.analyzer.removeTerms()
	return r.err == nil
}

// readRespellings is a second pass, because a respelling can depend on any number of later tokens.
func (r *sectionReader) readRespellings() {
	// The first pass has ended with removeTerms. visitRespelledTerms ignores parts and markers, which are most of the work for an identifier.
	a := r.analyzer
	a.omitsParts = true
	addOccurrences := func() bool {
		a.visitRespelledTerms(func(found respelling, term TermID) {
			r.occurrences = append(r.occurrences, FieldVariant{term, uint32(found.tokenIndex), found.source.start, found.source.end})
		})
		return !a.isSectionFull(len(r.occurrences), r.size) || r.visitOccurrences()
	}
	a.respeller.takeBatch = addOccurrences
	a.respeller.findRespellings(r.text, r.field.Starts, r.field.Ends)
	if addOccurrences() {
		r.visitOccurrences()
	}
}

// removeTerms invalidates every TermID and term, and keeps the memory.
func (a *Analyzer) removeTerms() {
	v := &a.vocabulary
	a.removePieces()
	v.termIDs.removeAllKeys()
	clear(v.stems[:cap(v.stems)])
	v.termBytes, v.termOffsets, v.stems = v.termBytes[:0], v.termOffsets[:1], v.stems[:0]
}

// SectionCheck gets the counts to which the analysis of a long text is growing. Its error ends the analysis.
type SectionCheck func(tokenCount, variantCount, termCount int) error

// TermSelector limits an analysis to some terms.
type TermSelector struct {
	IsSelected   func(term []byte) bool
	CheckSection SectionCheck
	// ReservePipeline, unless nil, gets the memory for a long token before that is allocated. Its error ends the analysis.
	ReservePipeline func(byteCount int) error
}

// AnalyzeSelected is AnalyzeContent, except that a text of several sections keeps only the selected terms. Those all become variants,
// and each token gets a term that no query has. After an error, field is empty.
func (a *Analyzer) AnalyzeSelected(source []byte, contentType document.ContentType, field *Field, selector TermSelector) (err error) {
	var reservationError error
	if selector.ReservePipeline != nil {
		a.reservePipeline = func(byteCount int) bool {
			if reservationError == nil {
				reservationError = selector.ReservePipeline(byteCount)
			}
			return reservationError == nil
		}
	}
	if !a.analyzeUntilStopped(source, contentType, field, selectionSectionSize, func(*Field) bool { return false }) && reservationError == nil {
		a.analyzeVisibleText(source, contentType, field, func(text []byte, field *Field) {
			err = a.selectOccurrences(text, field, selector, selectionSectionSize)
		})
	}
	if a.reservePipeline = nil; reservationError != nil {
		*field = Field{}
	}
	return cmp.Or(reservationError, err)
}

func (a *Analyzer) selectOccurrences(text []byte, field *Field, selector TermSelector, size sectionSize) error {
	var selected []FieldVariant
	var isSelected []bool
	sectionAnalyzer := NewAnalyzer(a.scheme)
	sectionAnalyzer.reservePipeline = a.reservePipeline
	err := newSectionReader(sectionAnalyzer, text, field, func(section *Analyzer, occurrences []FieldVariant) error {
		isSelected = isSelected[:0]
		termCount := a.GetTermCount()
		for id := range TermID(section.GetTermCount()) {
			if isSelected = append(isSelected, selector.IsSelected(section.GetTerm(id))); isSelected[id] {
				termCount++
			}
		}
		occurrences = slices.DeleteFunc(occurrences, func(o FieldVariant) bool { return !isSelected[o.Term] })
		if err := selector.CheckSection(len(field.Starts), len(selected)+len(occurrences), termCount); err != nil {
			return err
		}
		for _, o := range occurrences {
			o.Term = a.vocabulary.internTerm(section.GetTerm(o.Term))
			selected = append(selected, o)
		}
		return nil
	}, size).readSections()
	if err != nil {
		return err
	}
	placeholder := a.vocabulary.internTerm([]byte{byte(ordinalMarker)})
	for i := range field.Terms {
		field.Terms[i] = placeholder
	}
	field.Variants = removeRepetitions(selected, a.GetTermCount())
	return nil
}

// removeRepetitions orders occurrences by token, and keeps the first of each term at a token.
func removeRepetitions(occurrences []FieldVariant, termCount int) []FieldVariant {
	slices.SortStableFunc(occurrences, func(left, right FieldVariant) int { return cmp.Compare(left.TokenIndex, right.TokenIndex) })
	tokenEnds, kept := make([]uint32, termCount), occurrences[:0]
	for _, o := range occurrences {
		if tokenEnds[o.Term] <= o.TokenIndex {
			kept, tokenEnds[o.Term] = append(kept, o), o.TokenIndex+1
		}
	}
	return kept
}
