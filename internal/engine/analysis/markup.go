package analysis

import (
	"bytes"
	"iter"
	"regexp"

	"golang.org/x/net/html/atom"
)

const (
	maxElementNameBytes = 64
	// maxElementNameCount bounds markupScanner.lastEndTags.
	maxElementNameCount = 4096
)

// directiveName matches the start of a template language's attribute, such as matInput or #field.
var directiveName = regexp.MustCompile(`^([a-z]+[A-Z]|[#*@:][a-z])`)

// logicalOperator matches what joins two comparisons. No attribute has such a name.
var logicalOperator = regexp.MustCompile(`(?i)^\s+(and|or|&&|\|\|)\s`)

type markupKind int

const (
	// markupNone is text that only resembles markup.
	markupNone markupKind = iota
	markupComment
	markupStartTag
	markupEndTag
)

// markupScanner tells the markup of a source from a '<' in plain text. An HTML tokenizer cannot: to it, an address in
// angle brackets is an element, and so is everything after "retries<max".
// It serves only texts without a content type under strip_html, as earlier releases stored them. Its rules are frozen.
type markupScanner struct {
	source []byte
	// lastEndTags maps a lowercase element name to the offset of its last end tag. It is built on first use.
	lastEndTags map[string]int
	// hasNoCommentEnd is set once a search for "-->" has failed, so that none is repeated.
	hasNoCommentEnd bool
	// isInconclusive is set once a result could differ if source were longer.
	isInconclusive bool
	nameBuffer     [maxElementNameBytes]byte
}

// tagAttributes summarizes what follows the name of a tag.
type tagAttributes struct {
	isTerminated, isSelfClosing bool
	// A plain word is an attribute that has no value and a name that HTML does not define.
	plainWordCount, quotedValueCount int
	// startsWithValue means that a quoted value precedes every plain word other than a directive.
	startsWithValue bool
	// endsWithValue means that the tag has a quoted value directly before its '>', or anywhere before its "/>".
	endsWithValue bool
	// hasKnownValue means that an attribute that HTML defines has a quoted value.
	hasKnownValue bool
}

// readToken classifies the bytes from start to end. Content that a browser hides counts as a comment.
func (s *markupScanner) readToken(start int) (kind markupKind, element atom.Atom, end int) {
	if index := bytes.IndexByte(s.source[start:], '<'); index < 0 {
		return markupNone, 0, len(s.source)
	} else if index > 0 {
		return markupNone, 0, start + index
	}
	switch kind, element, end = s.scanMarkup(start); {
	case kind == markupStartTag && isHiddenRawText(element):
		if kind = markupComment; s.hasEndTag(start + 1) {
			end = s.findEndTag(element, end)
		}
	case kind == markupStartTag && element == atom.Template && !s.hasEndTag(start+1):
		element = 0
	}
	return kind, element, end
}

// scanMarkup classifies the bytes from the '<' at start to end. Its time is linear in end-start, amortized.
func (s *markupScanner) scanMarkup(start int) (kind markupKind, element atom.Atom, end int) {
	if rest := s.source[start+1:]; len(rest) > 0 && (rest[0] == '!' || rest[0] == '?') {
		kind, end = s.scanDeclaration(start)
		return kind, 0, end
	}
	nameStart, kind := start+1, markupStartTag
	if s.getByte(nameStart) == '/' {
		nameStart, kind = nameStart+1, markupEndTag
	}
	name := s.readName(nameStart)
	if len(name) == 0 {
		return markupNone, 0, start + 1
	}
	element = atom.Lookup(name)
	nameEnd := nameStart + len(name)
	attributes, end := s.scanAttributes(nameEnd)
	switch {
	case !attributes.isTerminated || attributes.plainWordCount > 0 && s.isProse(element, attributes, nameStart, nameEnd, end):
		return markupNone, 0, end
	case kind == markupEndTag || attributes.isSelfClosing || attributes.quotedValueCount > 0 && attributes.plainWordCount == 0,
		mayLackEndTag(element) && hasUniformCase(s.source[nameStart:nameEnd]), s.hasEndTag(nameStart):
		return kind, element, end
	default:
		return markupNone, 0, end
	}
}

// isProse reports whether a tag with plain words is likelier a comparison and the text after it, as in "a<b and c='d' or e>f".
// A tag is markup, as in a browser, if it starts or ends with a value, or if its end tag follows. With a value for each plain word,
// a name of several letters is enough. So is one known value for a link, and for an element of several letters that may lack its end tag.
func (s *markupScanner) isProse(element atom.Atom, attributes tagAttributes, nameStart, nameEnd, end int) bool {
	if logicalOperator.Match(s.source[nameEnd:end]) {
		return true
	}
	hasLongName := nameEnd-nameStart > 1
	hasEnoughValues := attributes.quotedValueCount >= attributes.plainWordCount ||
		attributes.hasKnownValue && (element == atom.A || hasLongName && mayLackEndTag(element))
	if attributes.startsWithValue || attributes.endsWithValue || hasLongName && hasEnoughValues {
		return false
	}
	return s.source[nameStart-1] == '/' || !s.hasEndTag(nameStart) || !hasLongName && element != atom.P && s.isReopened(nameStart)
}

// listTags yields the offset after each "<" or "</" from offset on, and whether it is the latter.
func (s *markupScanner) listTags(offset int) iter.Seq2[int, bool] {
	return func(yield func(int, bool) bool) {
		for {
			index := bytes.IndexByte(s.source[offset:], '<')
			if index < 0 {
				return
			}
			offset += index + 1
			isEndTag := s.getByte(offset) == '/'
			if isEndTag {
				offset++
			}
			if !yield(offset, isEndTag) {
				return
			}
		}
	}
}

// isReopened reports whether the next tag with the name at nameStart is a start tag. Elements of one letter do not nest,
// so a later end tag belongs to that.
func (s *markupScanner) isReopened(nameStart int) bool {
	name := string(s.readName(nameStart))
	for offset, isEndTag := range s.listTags(nameStart) {
		if string(s.readName(offset)) == name {
			return !isEndTag
		}
	}
	return false
}

// scanDeclaration scans a comment, a document type, a conditional section or a processing instruction.
func (s *markupScanner) scanDeclaration(start int) (kind markupKind, end int) {
	rest := s.source[start+2:]
	if bytes.HasPrefix(s.source[start:], []byte("<!--")) {
		if !s.hasNoCommentEnd {
			if index := bytes.Index(rest, []byte("-->")); index >= 0 {
				return markupComment, start + 2 + index + len("-->")
			}
		}
		s.hasNoCommentEnd, s.isInconclusive = true, true
		return markupNone, start + 1
	}
	index := bytes.IndexAny(rest, "<>")
	s.isInconclusive = s.isInconclusive || index < 0
	if index < 0 || rest[index] == '<' || !isASCIILetter(rest[0]) && rest[0] != '[' || bytes.HasPrefix(rest, []byte("[CDATA[")) {
		return markupNone, start + 1
	}
	return markupComment, start + 2 + index + 1
}

// getByte returns 0 past the end of the source.
func (s *markupScanner) getByte(offset int) byte {
	if offset < len(s.source) {
		return s.source[offset]
	}
	s.isInconclusive = true
	return 0
}

// readName returns the element name at offset in lower case, or nil if there is none. It is valid until the next call.
func (s *markupScanner) readName(offset int) []byte {
	for name := s.nameBuffer[:0]; len(name) < maxElementNameBytes; offset++ {
		switch character := s.getByte(offset); {
		case isASCIILetter(character):
			name = append(name, character|0x20)
		case len(name) == 0:
			return nil
		case isASCIIDigit(character) || character == '-' || character == '_' || character == ':' && isASCIILetter(s.getByte(offset+1)):
			name = append(name, character)
		case isHTMLSpace(character) || character == '>' || character == '/' && s.getByte(offset+1) == '>':
			return name
		default:
			return nil
		}
	}
	return nil
}

// scanAttributes stops after the tag's '>', or before a '<' that is not in a quoted value.
func (s *markupScanner) scanAttributes(offset int) (attributes tagAttributes, end int) {
	source := s.source
	directiveCount, lastValueEnd := 0, 0
	skipSpaces := func() {
		for isHTMLSpace(s.getByte(offset)) {
			offset++
		}
	}
	isDelimiter := func(character byte) bool { return isHTMLSpace(character) || character == '<' || character == '>' }
	for skipSpaces(); offset < len(source) && source[offset] != '<'; skipSpaces() {
		if source[offset] == '>' {
			attributes.isTerminated, attributes.isSelfClosing = true, source[offset-1] == '/'
			attributes.endsWithValue = lastValueEnd == offset || lastValueEnd > 0 && attributes.isSelfClosing
			return attributes, offset + 1
		}
		nameStart := offset
		for offset++; offset < len(source) && !isDelimiter(source[offset]) && source[offset] != '=' && source[offset] != '/'; {
			offset++
		}
		name := source[nameStart:offset]
		if skipSpaces(); s.getByte(offset) != '=' {
			if !isAttributeName(name) {
				attributes.plainWordCount++
				if directiveName.Match(name) {
					directiveCount++
				}
			}
			continue
		}
		offset++
		skipSpaces()
		if quote := s.getByte(offset); quote == '"' || quote == '\'' {
			if index := bytes.IndexByte(source[offset+1:], quote); index >= 0 {
				attributes.startsWithValue = attributes.startsWithValue || attributes.plainWordCount == directiveCount
				attributes.hasKnownValue = attributes.hasKnownValue || atom.Lookup(name) != 0
				attributes.quotedValueCount, offset = attributes.quotedValueCount+1, offset+index+2
				lastValueEnd = offset
				continue
			}
			s.isInconclusive = true
		}
		for offset < len(source) && !isDelimiter(source[offset]) {
			offset++
		}
	}
	return attributes, offset
}

// isAttributeName reports whether name, which has no value, is likelier an attribute than a word of a sentence.
func isAttributeName(name []byte) bool {
	name = bytes.ToLower(name)
	// The atoms lack the obsolete attributes.
	return atom.Lookup(name) != 0 || bytes.ContainsAny(name, "/-") || string(name) == "nowrap" || string(name) == "noshade"
}

// hasEndTag reports whether an end tag follows for the element whose name is at nameStart.
func (s *markupScanner) hasEndTag(nameStart int) bool {
	wasInconclusive := s.isInconclusive
	if s.lastEndTags == nil {
		s.lastEndTags = map[string]int{}
		for offset := len(s.source); len(s.lastEndTags) < maxElementNameCount; {
			if offset = bytes.LastIndexByte(s.source[:offset], '<'); offset < 0 {
				break
			}
			if s.getByte(offset+1) != '/' {
				continue
			}
			if name := s.readName(offset + 2); s.lastEndTags[string(name)] == 0 {
				s.lastEndTags[string(name)] = offset
			}
		}
	}
	isFound := s.lastEndTags[string(s.readName(nameStart))] > nameStart
	s.isInconclusive = wasInconclusive || !isFound
	return isFound
}

// findEndTag returns the offset of the first end tag of element from offset on, or the length of the source.
func (s *markupScanner) findEndTag(element atom.Atom, offset int) int {
	for ; ; offset += len("</") {
		index := bytes.Index(s.source[offset:], []byte("</"))
		if index < 0 {
			return len(s.source)
		}
		if offset += index; string(s.readName(offset+len("</"))) == element.String() {
			return offset
		}
	}
}

// mayLackEndTag reports whether element is void, has an optional end tag, or is often left open by cutting a page.
func mayLackEndTag(element atom.Atom) bool {
	switch element {
	case atom.Area, atom.Base, atom.Br, atom.Col, atom.Embed, atom.Hr, atom.Img, atom.Input, atom.Link, atom.Meta, atom.Wbr,
		atom.Html, atom.Head, atom.Body, atom.P, atom.Li, atom.Dd, atom.Dt, atom.Option, atom.Optgroup, atom.Rp, atom.Rt,
		atom.Caption, atom.Colgroup, atom.Thead, atom.Tbody, atom.Tfoot, atom.Tr, atom.Td, atom.Th,
		atom.A, atom.B, atom.Blockquote, atom.Center, atom.Div, atom.Dl, atom.Em, atom.Font, atom.I, atom.Ol, atom.Pre, atom.Span,
		atom.Strong, atom.U, atom.Ul, atom.H1, atom.H2, atom.H3, atom.H4, atom.H5, atom.H6:
		return true
	default:
		return false
	}
}

// hasUniformCase tells element names from the type names of programs, as in List<Option>.
func hasUniformCase(name []byte) bool { return len(name) < 3 || name[0]&0x20 == name[1]&0x20 }

func isASCIILetter(character byte) bool { return (character|0x20)-'a' <= 'z'-'a' }

func isASCIIDigit(character byte) bool { return character-'0' <= 9 }

func isHTMLSpace(character byte) bool {
	return character <= ' ' && (character == ' ' || '\t' <= character && character <= '\r')
}
