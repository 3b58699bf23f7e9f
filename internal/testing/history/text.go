package history

import (
	"errors"
	"strings"

	"github.com/genswitch/genswitch/internal/testing/corpus"
)

// Corpus says how to reproduce the documents' text. Exactly one field is set.
type Corpus struct {
	Synthetic *corpus.Config `json:"synthetic,omitempty"`
	// File is the path of an NDJSON corpus.
	File string `json:"file,omitempty"`
}

// Open returns the source that c describes.
func (c Corpus) Open() (corpus.Source, error) {
	switch {
	case (c.Synthetic == nil) == (c.File == ""):
		return nil, errors.New("a corpus needs exactly one of Synthetic and File")
	case c.Synthetic != nil:
		return corpus.NewSynthetic(*c.Synthetic), nil
	default:
		return corpus.OpenFile(c.File)
	}
}

// GetMarker returns a term that occurs only in one revision of a document, or in all of its
// revisions for AnyRevision. It consists of lowercase ASCII consonants and ends in "q", so that no
// tokenizer splits it and no stemmer changes it.
func GetMarker(document DocumentIndex, revision int32) string {
	const digits = "bcdfghjklmnprtvw"
	marker := append(make([]byte, 0, 24), "zqx"...)
	for _, number := range [...]uint32{uint32(document), uint32(revision + 1)} {
		for ; number > 0; number /= uint32(len(digits)) {
			marker = append(marker, digits[number%uint32(len(digits))])
		}
		marker = append(marker, 'q')
	}
	return string(marker)
}

// GetMarkerPrefix returns a prefix query that matches the markers of one document and no other term.
func GetMarkerPrefix(document DocumentIndex) string {
	return strings.TrimSuffix(GetMarker(document, AnyRevision), "q") + "*"
}

// A revision counts the replacements of a text in its low bits, and the comments since the last one above commentShift.
const (
	commentShift        = 24
	maxCommentCount     = 20
	sentencesPerComment = 8
)

// ReplaceText returns the revision after revision that has an unrelated text.
func ReplaceText(revision int32) int32 { return revision%(1<<commentShift) + 1 }

// AppendComment returns the revision after revision that has one more paragraph.
func AppendComment(revision int32) int32 {
	if revision>>commentShift == maxCommentCount {
		return ReplaceText(revision)
	}
	return revision + 1<<commentShift
}

// GetDocumentText returns the text that a put of revision carries: that of the source, with a last
// paragraph that holds the document's and the revision's markers.
func GetDocumentText(source corpus.Source, document DocumentIndex, revision int32) corpus.Document {
	text := source.GetDocument(int(document), int(revision%(1<<commentShift)))
	var comments strings.Builder
	for sentence := range int(revision>>commentShift) * sentencesPerComment {
		if sentence%sentencesPerComment == 0 {
			comments.WriteString("\n\n")
		}
		comments.WriteString(source.GetTitle((int(document)+1+sentence)%source.GetDocumentCount()) + ". ")
	}
	text.Body += comments.String() + "\n\n" + GetMarker(document, AnyRevision) + " " + GetMarker(document, revision)
	return text
}
