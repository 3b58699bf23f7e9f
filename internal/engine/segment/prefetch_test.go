package segment

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPrefetchedRangesAreThoseOfTheTerms(t *testing.T) {
	builder := NewBuilder(mustParseScheme(t, "window"))
	content := encodeFile(t, Entry{"empty", buildSegment(builder, nil)},
		Entry{"full", buildSegment(builder, generateDocuments(1, 200, 60))})
	file, entries, err := OpenFile(writeTemporaryFile(t, content))
	require.NoError(t, err)
	s := entries[1].Segment
	terms, end := [][]byte{{}, []byte("absent"), {0xff}}, s.getFileOffset(s.postings)
	for _, absent := range terms {
		if postings := s.getTermBytes(absent); postings != nil {
			t.Errorf("term %q has %d bytes, expected none", absent, len(postings))
		}
	}
	for iterator := (termIterator{dictionary: &s.dictionary}); iterator.advance(); {
		postings := s.getTermBytes(iterator.getTerm())
		if offset := s.getFileOffset(postings); offset != end || &file.data[offset] != &s.postings[iterator.location] {
			t.Fatalf("term %q is at offset %d, expected %d, where the previous term ends", iterator.getTerm(), offset, end)
		}
		terms, end = append(terms, bytes.Clone(iterator.getTerm())), end+len(postings)
	}
	if expected := s.getFileOffset(s.dictionary.entries); end != expected {
		t.Errorf("the last term ends at offset %d, expected %d, where the dictionary starts", end, expected)
	}
	segments := []*Segment{entries[0].Segment, s, buildSmallSegment(t)}
	require.NoError(t, ReadAll(segments, func() error {
		PrefetchTerms(segments, terms)
		return nil
	}))
}
