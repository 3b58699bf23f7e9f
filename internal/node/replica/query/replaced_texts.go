package query

import (
	"context"

	"github.com/maypok86/otter/v2"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/engine/search"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
	"github.com/genswitch/genswitch/internal/node/replica/store"
)

// A replaced text is needed only until its replacement is confirmed.
const maxReplacedTextCount = 256

type replacedTextKey struct {
	generationID, historyID uint64
	store.TextKey
}

// replacedTextCache has an index of each text that was replaced before a round had indexed it, as those of busy documents are.
// The value is nil for a text that cannot be indexed quickly.
type replacedTextCache = otter.Cache[replacedTextKey, *search.View]

func newReplacedTextCache() *replacedTextCache {
	return otter.Must(&otter.Options[replacedTextKey, *search.View]{MaximumSize: maxReplacedTextCount, Executor: func(maintain func()) { maintain() }})
}

// lookUpReplacedText implements listing.Search.LookUpReplacedText for v.
func (w *worker) lookUpReplacedText(v *view, write catalog.Write) *search.Lookup {
	textKey := store.TextKey{Key: keyspace.Key{OrgHash: keyspace.HashName(w.request.Org), DocumentHash: write.DocumentHash}, Timestamp: write.ReplacedTextTimestamp}
	indexText := func(context.Context, replacedTextKey) (*search.View, error) {
		indexed, index := v.generation.GetIndex(w.request.Org).IndexSingleText(textKey), search.NewIndex()
		if indexed == nil {
			return nil, nil
		}
		index.Add(indexed, []search.Ordinal{0})
		return index.GetView(), nil
	}
	index, err := w.replacedTexts.Get(w.ctx, replacedTextKey{v.generation.GetSettings().Id, v.HistoryID, textKey}, otter.LoaderFunc[replacedTextKey, *search.View](indexText))
	if index == nil || err != nil {
		return nil
	}
	return index.NewLookup(w.query.Plan)
}
