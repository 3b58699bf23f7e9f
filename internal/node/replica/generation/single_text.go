package generation

import (
	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/engine/segment"
	"github.com/genswitch/genswitch/internal/node/replica/generation/builder"
	"github.com/genswitch/genswitch/internal/node/replica/store"
)

// maxSingleTextBytes of a stored text take about a millisecond to index.
const maxSingleTextBytes = 32 << 10

// IndexSingleText returns a segment with only the text of key, which may have been replaced. It returns nil if
// the text is unreadable or large, or has sections.
func (ix *Index) IndexSingleText(key store.TextKey) (indexed *segment.Segment) {
	_ = ix.runBuilder(func(b *builder.Builder) error { // An error leaves indexed nil.
		return ix.indexer.Store.ReadText(key, func(id, text []byte) error {
			if len(text) > maxSingleTextBytes || document.HasSections(text) {
				return nil
			}
			isAdded, err := b.TryAddText(builder.Text{ID: string(id), KeyHash: key.Key.DocumentHash, Timestamp: uint64(key.Timestamp), Encoded: text})
			if isAdded {
				indexed = b.Finish()
			}
			return err
		})
	})
	return indexed
}
