package document

import (
	"encoding/binary"
	"errors"
	"math"

	"github.com/genswitch/genswitch/internal/base/pb"
)

// MaxSectionCount limits the sections of one text, and those that one ACL lists.
const MaxSectionCount = 32

var errMalformedSections = errors.New("stored text has a malformed table of sections")

// Section is a named part of a text that has its own ACL. It has the content type of the body, and may be empty.
// The sections of a text are sorted by name.
type Section struct {
	Name string
	Text []byte
}

// SectionSet has bit i set for the section at index i of one text.
type SectionSet uint32

// AllSections contains every section of any text.
const AllSections SectionSet = math.MaxUint32

// NewSectionRange returns the set of the first sectionCount sections.
func NewSectionRange(sectionCount int) SectionSet { return SectionSet(uint64(1)<<sectionCount - 1) }

// Contains reports whether s has the section at index.
func (s SectionSet) Contains(index int) bool { return s>>index&1 != 0 }

// EncodedSection is a section within an encoded text.
type EncodedSection struct {
	Name string
	// ByteCount is the uncompressed length.
	ByteCount int
	// Frames is a subslice of the text, in the format of a compressed body.
	Frames []byte
}

// HasSections reports whether an encoded text has any.
func HasSections(text []byte) bool {
	header, _ := binary.Uvarint(text)
	return header&sectionsFlag != 0
}

// appendSections appends, with a uvarint length before the whole, each name and the frames:
//
//	for each section: name length | name | text length | length of the frames | frames
func appendSections(output []byte, sections []Section) []byte {
	var table, frames []byte
	for _, section := range sections {
		frames = appendFrames(frames[:0], section.Text)
		table = EncodedSection{section.Name, len(section.Text), frames}.appendEntry(table)
	}
	return appendSized(output, table)
}

func (s EncodedSection) appendEntry(table []byte) []byte {
	return appendSized(binary.AppendUvarint(appendSized(table, []byte(s.Name)), uint64(s.ByteCount)), s.Frames)
}

// SelectSections returns content, or a copy without a digest that has only the sections in selected. It decompresses nothing.
func SelectSections(content *pb.Content, selected SectionSet) (*pb.Content, error) {
	sections, err := ListSections(content.Text)
	if err != nil || NewSectionRange(len(sections))&^selected == 0 {
		return content, err
	}
	var table []byte
	reduced := &pb.Content{TextBytes: content.TextBytes, Attributes: content.Attributes}
	for index, section := range sections {
		if selected.Contains(index) {
			table = section.appendEntry(table)
		} else {
			reduced.TextBytes -= uint32(section.ByteCount)
		}
	}
	title, _, compressedBody, err := splitText(content.Text)
	if reduced.Text = append(appendHeader(nil, title, GetContentType(content.Text), table != nil), title...); table != nil {
		reduced.Text = appendSized(reduced.Text, table)
	}
	reduced.Text = append(reduced.Text, compressedBody...)
	return reduced, err
}

func appendSized(output, content []byte) []byte {
	return append(binary.AppendUvarint(output, uint64(len(content))), content...)
}

// cutSized splits the output of appendSized from what follows it.
func cutSized(encoded []byte) (content, rest []byte, isValid bool) {
	length, start := binary.Uvarint(encoded)
	if start <= 0 || length > uint64(len(encoded)-start) {
		return nil, nil, false
	}
	return encoded[start : start+int(length)], encoded[start+int(length):], true
}

// ListSections returns all sections of an encoded text, whoever may read them. It decompresses nothing.
func ListSections(text []byte) (sections []EncodedSection, _ error) {
	_, table, _, err := splitText(text)
	for len(table) > 0 {
		name, rest, hasName := cutSized(table)
		byteCount, end := binary.Uvarint(rest)
		frames, rest, hasFrames := cutSized(rest[max(end, 0):])
		if !hasName || end <= 0 || !hasFrames || byteCount > MaxTextBytes || len(sections) == MaxSectionCount {
			return nil, errMalformedSections
		}
		sections, table = append(sections, EncodedSection{string(name), int(byteCount), frames}), rest
	}
	return sections, err
}

// ListSectionNames returns nil for a text without sections, or with a malformed table.
func ListSectionNames(text []byte) (names []string) {
	if !HasSections(text) {
		return nil
	}
	sections, _ := ListSections(text)
	for _, section := range sections {
		names = append(names, section.Name)
	}
	return names
}

// DecodeSections returns those sections of an encoded text that are in selected.
func DecodeSections(text []byte, selected SectionSet) (sections []Section, _ error) {
	encoded, err := ListSections(text)
	for index, section := range encoded {
		if !selected.Contains(index) {
			continue
		}
		decoded, _, err := DecodeExcerpt(section.Frames, 0, math.MaxInt, nil)
		if err != nil {
			return nil, err
		}
		sections = append(sections, Section{section.Name, decoded})
	}
	return sections, err
}
