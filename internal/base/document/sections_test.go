package document_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/pb"
)

func TestOnlyDecodeSectionsReturnsSections(t *testing.T) {
	sections := make([]document.Section, document.MaxSectionCount)
	textBytes := len("title") + len("body")
	for index := range sections {
		sections[index].Name = fmt.Sprintf("s%02d", index)
		if index > 0 {
			sections[index].Text = bytes.Repeat(fmt.Append(nil, "secret ", index), index*index*5)
		}
		textBytes += len(sections[index].Text)
	}
	content := document.EncodeTypedContent([]byte("title"), []byte("body"), document.HTML, nil, sections...)
	require.EqualValues(t, textBytes, content.TextBytes)
	require.Equal(t, document.HTML, document.GetContentType(content.Text))
	title, body, err := document.DecodeText(content.Text, nil)
	require.NoError(t, err)
	require.Equal(t, "title body", string(title)+" "+string(body))
	for selected, expected := range map[document.SectionSet][]document.Section{0: nil, document.AllSections: sections, 1<<31 | 2: {sections[1], sections[31]}} {
		decoded, err := document.DecodeSections(content.Text, selected)
		require.NoError(t, err)
		require.Equal(t, expected, decoded)
		reduced, err := document.SelectSections(content, selected)
		require.NoError(t, err)
		reencoded := document.EncodeTypedContent(title, body, document.HTML, nil, expected...)
		require.Equal(t, reencoded.Text, reduced.Text)
		require.Equal(t, reencoded.TextBytes, reduced.TextBytes)
	}
}

func TestTruncatedSectionsAreMalformed(t *testing.T) {
	text := document.EncodeTypedContent([]byte("title"), nil, document.Undeclared, nil, document.Section{Name: "notes", Text: []byte("refund")}).Text
	for length := range text {
		_, err := document.DecodeSections(text[:length], document.AllSections)
		require.Error(t, err, "length %d", length)
	}
}

func TestDigestDistinguishesTheBoundariesOfSections(t *testing.T) {
	digests := map[string]bool{}
	cases := [][]string{{"ab"}, {"", "a", "b"}, {"b", "a", ""}, {"", "ab", ""}, {"", "a", "", "b", ""}, {"", "b", "b"}, {"\x01\x01a\x01b"}, {"\x01\x01b\x00", "a", ""}}
	for _, parts := range cases {
		var sections []document.Section
		for index := 1; index < len(parts); index += 2 {
			sections = append(sections, document.Section{Name: parts[index], Text: []byte(parts[index+1])})
		}
		digests[string(document.DigestText(nil, []byte(parts[0]), document.Undeclared, sections...))] = true
	}
	require.Len(t, digests, len(cases))
}

func TestRestrictionOfSectionNarrowsLists(t *testing.T) {
	buildACL := func(sections ...*pb.SectionACL) *pb.ACL {
		return &pb.ACL{Allow: []string{"everyone"}, Sections: sections}
	}
	notes := &pb.SectionACL{Name: "notes", Allow: []string{"group:a"}}
	for name, test := range map[string]struct {
		incoming   *pb.ACL
		isNarrower bool
	}{
		"unlisted":      {buildACL(), true},
		"renamed":       {buildACL(&pb.SectionACL{Name: "other", Allow: notes.Allow}), true},
		"other readers": {buildACL(&pb.SectionACL{Name: "notes", Allow: []string{"group:b"}}), true},
		"denied":        {buildACL(&pb.SectionACL{Name: "notes", Allow: notes.Allow, Deny: []string{"user:a"}}), true},
		"more readers":  {buildACL(&pb.SectionACL{Name: "notes", Allow: []string{"group:a", "group:b"}}), false},
		"more sections": {buildACL(&pb.SectionACL{Name: "audit", Deny: []string{"user:a"}}, notes), false},
	} {
		require.Equal(t, test.isNarrower, document.NarrowsLists(buildACL(notes), test.incoming), name)
		require.False(t, document.HaveEqualLists(buildACL(notes), test.incoming), name)
	}
}
