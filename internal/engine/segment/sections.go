package segment

import (
	"bytes"
	"slices"

	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/engine/analysis"
)

// The sections of a document are further chunks of its body. Only the terms of analysis.CompleteNamespace have their positions, so
// a reader that knows nothing of sections cannot find them. journal/overlays.md has the alternatives.

const (
	// MinSectionGap unused positions precede each section. It starts at a checkpoint, so its byte ranges depend on no other section.
	MinSectionGap = checkpointInterval
	// sectionCountShift is that of the number of sections in the varint that has a record's offset width.
	sectionCountShift = 6
	// TryAdd takes sections with up to about these counts in all. Each takes as much memory again as a body may.
	maxSectionOccurrenceCount, maxSectionTermCount = 1 << 19, 1 << 17
)

// sectionLayout joins the body and the sections of one document, for its record.
type sectionLayout struct {
	// joined has no terms, so the document is irregular. Its byte offsets count from the start of each section.
	joined         analysis.Field
	bodyChunkCount int
	// starts has the position of each section, from the start of the body.
	starts       []uint32
	maxByteCount int
}

func (l *sectionLayout) reset(text *Document, body *analysis.Field) {
	f := &l.joined
	f.Positions, f.Starts, f.Ends, f.Chunks = f.Positions[:0], f.Starts[:0], f.Ends[:0], f.Chunks[:0]
	l.bodyChunkCount, l.starts, l.maxByteCount = len(body.Chunks), l.starts[:0], len(text.Body)
	for _, section := range text.Sections {
		l.maxByteCount = max(l.maxByteCount, len(section.Text))
	}
	l.appendTokens(body, 0)
}

// startSection returns the position of the next section, from the start of the body.
func (l *sectionLayout) startSection() uint32 {
	// A token outside all chunks gives the checkpoint in the gap an offset that limits no byte range of the previous section.
	f, gapStart := &l.joined, (getPositionCount(&l.joined)+checkpointInterval-1)/checkpointInterval*checkpointInterval
	f.Positions, f.Starts, f.Ends = append(f.Positions, gapStart), append(f.Starts, uint32(l.maxByteCount)), append(f.Ends, uint32(l.maxByteCount))
	l.starts = append(l.starts, gapStart+MinSectionGap)
	return gapStart + MinSectionGap
}

func (l *sectionLayout) appendTokens(field *analysis.Field, start uint32) {
	f, firstToken := &l.joined, len(l.joined.Positions)
	f.Positions, f.Starts, f.Ends = append(f.Positions, field.Positions...), append(f.Starts, field.Starts...), append(f.Ends, field.Ends...)
	for i := firstToken; i < len(f.Positions); i++ {
		f.Positions[i] += start
	}
	for _, chunk := range field.Chunks {
		f.Chunks = append(f.Chunks, analysis.Chunk{StartToken: firstToken + chunk.StartToken, EndToken: firstToken + chunk.EndToken})
	}
}

// appendSectionTable appends what follows the offset width in the record of a document with sections.
func (w *documentWriter) appendSectionTable(sections *sectionLayout) {
	w.records.appendUvarint(uint64(sections.bodyChunkCount))
	for _, start := range sections.starts {
		w.records.appendUvarint(uint64(start / checkpointInterval))
	}
}

// loadSectionTable reads the table at offset of a record, and returns its end.
func (l *Layout) loadSectionTable(record []byte, offset int, sectionCount uint64) int {
	bodyChunkCount, offset := readUvarint(record, offset)
	l.bodyChunkCount = int(min(bodyChunkCount, uint64(l.chunkCount)))
	for l.sectionCount = 0; l.sectionCount < int(min(sectionCount, document.MaxSectionCount)); l.sectionCount++ {
		var start uint64
		start, offset = readUvarint(record, offset)
		l.sectionStarts[l.sectionCount] = l.BodyStart + uint32(start)*checkpointInterval
	}
	return offset
}

func (l *Layout) getSectionStarts() []uint32 {
	if l.regularLength != 0 {
		return nil
	}
	return l.sectionStarts[:l.sectionCount]
}

func (l *Layout) countSectionChunks() int {
	if len(l.getSectionStarts()) == 0 {
		return 0
	}
	return l.chunkCount - l.bodyChunkCount
}

// FindSection returns 1 plus the index of the section that has position, or 0 for the title and the body.
func (l *Layout) FindSection(position uint32) int {
	number, _ := slices.BinarySearch(l.getSectionStarts(), position+1)
	return number
}

// RetainSections removes those of the document's increasing positions that are in a section outside retained.
func (l *Layout) RetainSections(positions []uint32, retained document.SectionSet) []uint32 {
	starts, number, kept := l.getSectionStarts(), 0, positions[:0]
	for _, position := range positions {
		for number < len(starts) && starts[number] <= position {
			number++
		}
		if number == 0 || retained.Contains(number-1) {
			kept = append(kept, position)
		}
	}
	return kept
}

// sectionBuilder is the part of a Builder for documents with sections.
type sectionBuilder struct {
	// inverter has the occurrences of analysis.CompleteNamespace, by the IDs of the plain terms.
	inverter inverter
	fields   []analysis.Field
	layout   sectionLayout
}

// tryAddWithSections is TryAdd for a document with sections, whose title and body have been analyzed.
func (b *Builder) tryAddWithSections(text *Document) bool {
	s, occurrenceCount, firstTermCount := &b.sections, 0, b.analyzer.GetTermCount()
	s.fields = append(s.fields, make([]analysis.Field, max(len(text.Sections)-len(s.fields), 0))...)
	for i, section := range text.Sections {
		if occurrenceCount > maxSectionOccurrenceCount || b.analyzer.GetTermCount()-firstTermCount > maxSectionTermCount ||
			!b.analyzer.TryAnalyzeContent(section.Text, text.ContentType, &s.fields[i]) {
			s.fields = nil
			return false
		}
		occurrenceCount += len(s.fields[i].Terms) + len(s.fields[i].Variants)
	}
	s.layout.reset(text, &b.body)
	for i := range text.Sections {
		s.layout.appendTokens(&s.fields[i], s.layout.startSection())
	}
	titleStart, bodyStart := b.writer.documents.addDocument(text, &b.title, &s.layout.joined, &s.layout)
	for _, target := range [...]*inverter{&b.inverter, &s.inverter} {
		target.addField(&b.title, titleStart)
		target.addField(&b.body, bodyStart)
	}
	for i, start := range s.layout.starts {
		s.inverter.addField(&s.fields[i], bodyStart+start)
	}
	// Each of the fields would otherwise keep the capacity of its longest text.
	if len(text.Title)+s.layout.maxByteCount > maxRetainedTextBytes/document.MaxSectionCount {
		b.title, b.body, s.fields, s.layout = analysis.Field{}, analysis.Field{}, nil, sectionLayout{}
	}
	return true
}

// addRunsWithSections is Add for a document with sections that TryAdd has refused.
func (b *Builder) addRunsWithSections(text *Document) {
	var title, field analysis.Field
	var layout sectionLayout
	start := uint32(b.writer.documents.positionCount)
	b.addRuns(text.Title, analysis.GetTitleType(text.ContentType), &title, start, analysis.PlainNamespace, analysis.CompleteNamespace)
	start += getPositionCount(&title)
	b.addRuns(text.Body, text.ContentType, &field, start, analysis.PlainNamespace, analysis.CompleteNamespace)
	layout.reset(text, &field)
	for _, section := range text.Sections {
		offset := layout.startSection()
		b.addRuns(section.Text, text.ContentType, &field, start+offset, analysis.CompleteNamespace)
		layout.appendTokens(&field, offset)
	}
	b.writer.documents.addDocument(text, &title, &layout.joined, &layout)
}

// visitTermsIn is visitTerms for the terms of source as namespace has them.
func (b *Builder) visitTermsIn(namespace analysis.Namespace, source *inverter, analyzer *analysis.Analyzer, visit func(text []byte, positions []uint32)) {
	if namespace == analysis.PlainNamespace {
		b.visitTerms(source, analyzer, visit)
		return
	} else if source.getOccurrenceCount() == 0 {
		return
	}
	// The longest terms lose their last byte, so several can become one.
	var text, longText []byte
	var longPositions []uint32
	visitLongTerm := func() {
		if slices.Sort(longPositions); len(longPositions) > 0 {
			visit(longText, slices.Compact(longPositions))
		}
		longPositions = longPositions[:0]
	}
	b.visitTerms(source, analyzer, func(term []byte, positions []uint32) {
		if text = namespace.AppendTerm(text[:0], term); len(longPositions) > 0 && !bytes.Equal(text, longText) {
			visitLongTerm()
		}
		if len(text) < analysis.MaxTermBytes {
			visit(text, positions)
		} else {
			longText, longPositions = append(longText[:0], text...), append(longPositions, positions...)
		}
	})
	visitLongTerm()
}
