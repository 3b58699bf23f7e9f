package analysis

import (
	"bytes"
	"math"
	"slices"
	"sort"

	"golang.org/x/net/html"
	"golang.org/x/net/html/atom"

	"github.com/genswitch/genswitch/internal/base/document"
)

// separator is the whitespace between two pieces of visible text. Of several, the greatest is kept.
type separator int

const (
	noSeparator separator = iota
	spaceSeparator
	// wrapSeparator is whitespace with a line break of the source.
	wrapSeparator
	wordSeparator
	lineSeparator
	paragraphSeparator
)

var separatorTexts = [...][]byte{
	spaceSeparator: []byte(" "), wrapSeparator: []byte(" "), wordSeparator: []byte(" "), lineSeparator: []byte("\n"), paragraphSeparator: []byte("\n\n"),
}

// VisibleText is the text that an HTML source displays, or that a text filter leaves, with the source offset of each byte.
// The zero value reads HTML as a scheme without filters does.
type VisibleText struct {
	Text []byte
	// runs tile Text in order.
	runs                   []textRun
	pending                separator
	joinsLines, stripsRuby bool
}

// NewVisibleText returns an empty text that reads HTML as s does.
func (s *Scheme) NewVisibleText() VisibleText {
	return VisibleText{joinsLines: slices.Contains(s.Analyzer.Filters, filterJoinLines), stripsRuby: slices.Contains(s.Analyzer.Filters, filterStripRuby)}
}

// textRun maps a range of Text to a range of the source: byte by byte if their lengths are equal,
// and otherwise as a whole.
type textRun struct{ start, end, sourceStart, sourceEnd uint32 }

func (r textRun) isLinear() bool { return r.end-r.start == r.sourceEnd-r.sourceStart }

// WithoutHTML returns s without strip_html: the scheme of queries and of visible text.
func (s *Scheme) WithoutHTML() *Scheme {
	plain := *s
	plain.Analyzer.StripHTML = false
	return &plain
}

// HasMarkup reports whether s indexes only the visible part of a text of contentType.
func (s *Scheme) HasMarkup(contentType document.ContentType) bool {
	return contentType == document.HTML || contentType == document.Undeclared && s.Analyzer.StripHTML
}

// GetTitleType returns the content type of the title of a document whose body has bodyType.
func GetTitleType(bodyType document.ContentType) document.ContentType {
	return min(bodyType, document.PlainText)
}

// Extract replaces v by the visible text of source, whose contentType is HTML or Undeclared.
func (v *VisibleText) Extract(source []byte, contentType document.ContentType) {
	v.ExtractPrefix(source, contentType, len(source), math.MaxInt)
}

// ExtractPrefix is Extract, but may stop once it has marginBytes of text from after sourceOffset.
// The first finalLength bytes of Text are the same for any longer source that starts with this one.
func (v *VisibleText) ExtractPrefix(source []byte, contentType document.ContentType, sourceOffset, marginBytes int) (finalLength int) {
	v.Text, v.runs, v.pending = v.Text[:0], v.runs[:0], noSeparator
	scanner := markupScanner{source: source}
	readToken := scanner.readToken
	if contentType == document.HTML {
		readToken = newHTMLReader(source)
	}
	templateDepth, requiredLength := 0, 0
	var ruby rubyState
	for start := 0; start < len(source) && len(v.Text)-requiredLength < marginBytes; {
		kind, element, end := readToken(start)
		switch {
		case kind == markupStartTag && element == atom.Template:
			templateDepth++
		case kind == markupEndTag && element == atom.Template:
			templateDepth = max(templateDepth-1, 0)
		case templateDepth > 0 || kind == markupComment:
		case kind == markupNone && ruby.annotation != 0:
		case kind != markupNone && v.stripsRuby && ruby.readTag(element, kind == markupEndTag):
		case kind == markupNone && start > sourceOffset:
			v.appendText(source[:end], start, marginBytes-(len(v.Text)-requiredLength))
		case kind == markupNone:
			v.appendText(source[:end], start, math.MaxInt)
		default:
			v.addSeparator(getElementSeparator(element))
		}
		if start <= sourceOffset {
			requiredLength = len(v.Text)
		}
		if start = end; !scanner.isInconclusive && (end < len(source) || contentType != document.HTML) {
			finalLength = len(v.Text)
		}
	}
	// The last word can be an incomplete character reference.
	return min(finalLength, int(v.FindOffset(uint32(bytes.LastIndexAny(source, " \n<>")+1))))
}

// newHTMLReader is markupScanner.readToken for declared HTML, which it tokenizes as a browser does. Each call of the
// result must start where the last one ended.
func newHTMLReader(source []byte) func(start int) (markupKind, atom.Atom, int) {
	tokenizer, isHidden := html.NewTokenizer(bytes.NewReader(source)), false
	return func(start int) (kind markupKind, element atom.Atom, end int) {
		tokenType := tokenizer.Next()
		kind, end = markupComment, start+len(tokenizer.Raw())
		switch tokenType {
		case html.ErrorToken:
			end = len(source)
		case html.TextToken:
			if !isHidden {
				kind = markupNone
			}
		case html.StartTagToken, html.SelfClosingTagToken, html.EndTagToken:
			name, _ := tokenizer.TagName()
			if kind, element = markupStartTag, atom.Lookup(name); tokenType == html.EndTagToken {
				kind = markupEndTag
			}
		default:
		}
		isHidden = kind == markupStartTag && isHiddenRawText(element)
		return kind, element, end
	}
}

func isHiddenRawText(element atom.Atom) bool {
	switch element {
	case atom.Script, atom.Style, atom.Noscript, atom.Iframe, atom.Noembed, atom.Noframes:
		return true
	default:
		return false
	}
}

func getElementSeparator(element atom.Atom) separator {
	switch element {
	case atom.A, atom.Abbr, atom.B, atom.Bdi, atom.Bdo, atom.Big, atom.Cite, atom.Code, atom.Data, atom.Del, atom.Dfn, atom.Em, atom.Font,
		atom.I, atom.Ins, atom.Kbd, atom.Mark, atom.Nobr, atom.S, atom.Samp, atom.Small, atom.Span, atom.Strike, atom.Strong, atom.Sub,
		atom.Sup, atom.Time, atom.Tt, atom.U, atom.Var, atom.Wbr:
		return noSeparator
	case atom.Br:
		return lineSeparator
	case atom.Address, atom.Article, atom.Aside, atom.Blockquote, atom.Details, atom.Div, atom.Dl, atom.Figure, atom.Footer, atom.Form,
		atom.H1, atom.H2, atom.H3, atom.H4, atom.H5, atom.H6, atom.Header, atom.Hr, atom.Main, atom.Nav, atom.Ol, atom.P, atom.Pre,
		atom.Section, atom.Table, atom.Title, atom.Ul:
		return paragraphSeparator
	default:
		return wordSeparator
	}
}

func (v *VisibleText) addSeparator(next separator) {
	if next == lineSeparator && v.pending == lineSeparator {
		next = paragraphSeparator
	}
	v.pending = max(v.pending, next)
}

// appendText appends source from start on, with whitespace collapsed and character references decoded. It may stop after minBytes.
func (v *VisibleText) appendText(source []byte, start, minBytes int) {
	for end, initialLength := start, len(v.Text); start < len(source) && len(v.Text)-initialLength < minBytes; start = end {
		switch end++; {
		case isHTMLSpace(source[start]):
			for end < len(source) && isHTMLSpace(source[end]) {
				end++
			}
			// A blank line is kept, so that a body without markup keeps its paragraphs.
			v.addSeparator([...]separator{spaceSeparator, wrapSeparator, paragraphSeparator}[min(bytes.Count(source[start:end], []byte("\n")), 2)])
		case source[start] == '&':
			decoded, sourceLength := decodeReference(source[start:])
			end = start + sourceLength
			v.appendWord(decoded, start, end)
		default:
			// A single space before more text needs no change.
			for end < len(source) && source[end] != '&' &&
				(!isHTMLSpace(source[end]) || source[end] == ' ' && end+1 < len(source) && !isHTMLSpace(source[end+1])) {
				end++
			}
			v.appendWord(source[start:end], start, end)
		}
	}
}

// decodeReference decodes the character reference, or else the ampersand, at the start of source.
func decodeReference(source []byte) (decoded []byte, sourceLength int) {
	end := 1
	for end < len(source) && (source[end] == '#' || isASCIIDigit(source[end]) || isASCIILetter(source[end])) {
		end++
	}
	if end < len(source) && source[end] == ';' {
		end++
	}
	decoded = []byte(html.UnescapeString(string(source[:end])))
	// The text after a reference without a semicolon, as in "&copy2024", is not part of it.
	for len(decoded) > 1 && decoded[len(decoded)-1] == source[end-1] {
		decoded, end = decoded[:len(decoded)-1], end-1
	}
	// Before a letter or an equals sign it is plain text, such as the parameter of a URL in "&region=eu".
	if source[end-1] != ';' && end < len(source) && (isASCIILetter(source[end]) || source[end] == '=' || source[end] == '_') {
		return source[:end], end
	}
	return decoded, end
}

// appendWord appends the pending separator and text.
func (v *VisibleText) appendWord(text []byte, sourceStart, sourceEnd int) {
	isJoined := v.pending == wrapSeparator && v.joinsLines && isInsideUnspacedText(v.Text, text)
	if v.pending != noSeparator && len(v.runs) > 0 && !isJoined {
		v.appendRun(separatorTexts[v.pending], v.runs[len(v.runs)-1].sourceEnd, uint32(sourceStart))
	}
	v.pending = noSeparator
	v.appendRun(text, uint32(sourceStart), uint32(sourceEnd))
}

func (v *VisibleText) appendRun(text []byte, sourceStart, sourceEnd uint32) {
	next := textRun{uint32(len(v.Text)), uint32(len(v.Text) + len(text)), sourceStart, sourceEnd}
	v.Text = append(v.Text, text...)
	if last := len(v.runs) - 1; last >= 0 && next.isLinear() && v.runs[last].isLinear() && v.runs[last].sourceEnd == sourceStart {
		v.runs[last].end, v.runs[last].sourceEnd = next.end, sourceEnd
	} else {
		v.runs = append(v.runs, next)
	}
}

// FindOffset returns the offset in Text of the first byte that comes from sourceOffset or later.
func (v *VisibleText) FindOffset(sourceOffset uint32) uint32 {
	index := sort.Search(len(v.runs), func(i int) bool { return v.runs[i].sourceEnd > sourceOffset })
	if index == len(v.runs) {
		return uint32(len(v.Text))
	}
	switch run := v.runs[index]; {
	case sourceOffset <= run.sourceStart:
		return run.start
	case run.isLinear():
		return run.start + sourceOffset - run.sourceStart
	default:
		return run.end
	}
}

// FindSourceRange returns the range of the source that a nonempty range of Text comes from.
func (v *VisibleText) FindSourceRange(start, end uint32) (sourceStart, sourceEnd uint32) {
	return (&sourceMapper{v.runs}).mapLaterRange(start, end)
}

// sourceMapper converts ranges of a VisibleText, whose starts must not decrease, to ranges of its source.
type sourceMapper struct{ runs []textRun }

func (m *sourceMapper) mapRange(start, end uint32) (sourceStart, sourceEnd uint32) {
	for len(m.runs) > 1 && m.runs[0].end <= start {
		m.runs = m.runs[1:]
	}
	first, lastIndex := m.runs[0], 0
	for m.runs[lastIndex].end < end {
		lastIndex++
	}
	last := m.runs[lastIndex]
	if sourceStart, sourceEnd = first.sourceStart, last.sourceEnd; first.isLinear() {
		sourceStart += start - first.start
	}
	if last.isLinear() {
		sourceEnd -= last.end - end
	}
	return sourceStart, sourceEnd
}

// mapLaterRange is mapRange without advancing m.
func (m *sourceMapper) mapLaterRange(start, end uint32) (sourceStart, sourceEnd uint32) {
	advanced := *m
	if start >= m.runs[0].end {
		// A token can have any number of emoji as variants.
		advanced.runs = m.runs[sort.Search(len(m.runs)-1, func(i int) bool { return m.runs[i].end > start }):]
	}
	return advanced.mapRange(start, end)
}

// analyzeHTML is AnalyzeWithMarkers for a scheme with strip_html.
func (s *Scheme) analyzeHTML(source []byte) []Token {
	visible := s.NewVisibleText()
	visible.Extract(source, document.Undeclared)
	return visible.mapTokens(s.WithoutHTML().AnalyzeWithMarkers(visible.Text))
}

// mapTokens converts the offsets of tokens from those of Text to those of the source.
func (v *VisibleText) mapTokens(tokens []Token) []Token {
	mapper := sourceMapper{v.runs}
	for i, token := range tokens {
		start, end := mapper.mapRange(uint32(token.Start), uint32(token.End))
		tokens[i].Start, tokens[i].End = int(start), int(end)
		for j, variant := range token.Variants {
			start, end := mapper.mapLaterRange(uint32(variant.Start), uint32(variant.End))
			token.Variants[j].Start, token.Variants[j].End = int(start), int(end)
		}
	}
	return tokens
}

// AnalyzeContent is AnalyzeField for a text of contentType.
func (a *Analyzer) AnalyzeContent(source []byte, contentType document.ContentType, field *Field) {
	a.analyzeVisibleText(source, contentType, field, a.analyzePlainText)
}

// analyzeVisibleText passes the visible text of source to analyze, and converts the offsets of field to those of source.
func (a *Analyzer) analyzeVisibleText(source []byte, contentType document.ContentType, field *Field, analyze func([]byte, *Field)) {
	if !a.scheme.HasMarkup(contentType) {
		a.analyzeFiltered(source, 0, field, analyze)
		return
	}
	a.visible.Extract(source, contentType)
	a.analyzeFiltered(a.visible.Text, 0, field, analyze)
	a.visible.mapField(field, len(source))
}

// mapField is mapTokens for field. It then releases the buffers of v if the source is long.
func (v *VisibleText) mapField(field *Field, sourceBytes int) {
	mapper, variants := sourceMapper{v.runs}, field.Variants
	// Most ranges end by linearEnd, within the current run, and only move by shift.
	var linearEnd, shift uint32
	for i, start := range field.Starts {
		if end := field.Ends[i]; end <= linearEnd {
			field.Starts[i], field.Ends[i] = start+shift, end+shift
		} else if field.Starts[i], field.Ends[i] = mapper.mapRange(start, end); mapper.runs[0].isLinear() {
			linearEnd, shift = mapper.runs[0].end, mapper.runs[0].sourceStart-mapper.runs[0].start
		}
		for ; len(variants) > 0 && int(variants[0].TokenIndex) == i; variants = variants[1:] {
			if variant := &variants[0]; variant.End <= linearEnd {
				variant.Start, variant.End = variant.Start+shift, variant.End+shift
			} else {
				variant.Start, variant.End = mapper.mapLaterRange(variant.Start, variant.End)
			}
		}
	}
	if sourceBytes > maxRetainedHTMLBytes {
		v.Text, v.runs = nil, nil
	}
}
