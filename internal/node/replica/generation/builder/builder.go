// Package builder turns stored texts into segments, and merges them, in the node's process or in a worker process.
//
// A worker process exists so that the kernel can run it under SCHED_IDLE: it then uses only the
// cycles that serving leaves, and shares neither the Go scheduler nor the garbage collector with
// queries. journal/build-priority.md has the measurements.
package builder

import (
	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/engine/segment"
)

// Text is one document as the store has it.
type Text struct {
	ID                 string
	KeyHash, Timestamp uint64
	// Encoded is the output of document.EncodeContent.
	Encoded []byte
}

// Builder indexes stored texts. It is not safe for concurrent use.
type Builder struct {
	*segment.Builder
	body []byte
}

// New returns a builder for scheme.
func New(scheme *analysis.Scheme) *Builder { return &Builder{Builder: segment.NewBuilder(scheme)} }

// AddText adds text to the current segment. It retains none of its memory.
func (b *Builder) AddText(text Text) error {
	decoded, err := b.decodeText(text)
	if err == nil {
		b.Add(decoded)
	}
	return err
}

// TryAddText is AddText with segment.Builder.TryAdd.
func (b *Builder) TryAddText(text Text) (isAdded bool, err error) {
	decoded, err := b.decodeText(text)
	return err == nil && b.TryAdd(decoded), err
}

func (b *Builder) decodeText(text Text) (segment.Document, error) {
	title, body, err := document.DecodeText(text.Encoded, b.body[:0])
	if err != nil {
		return segment.Document{}, err
	}
	b.body = body
	decoded := segment.Document{ID: text.ID, KeyHash: text.KeyHash, TextTimestamp: text.Timestamp, Title: title, Body: body, ContentType: document.GetContentType(text.Encoded)}
	if document.HasSections(text.Encoded) {
		decoded.Sections, err = document.DecodeSections(text.Encoded, document.AllSections)
	}
	return decoded, err
}
