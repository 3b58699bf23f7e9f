package query

import (
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/engine/parser"
	"github.com/genswitch/genswitch/internal/engine/search"
)

// mayHaveDocumentID reports whether the text of query may be the ID of a document in the partition of v.
func (v *view) mayHaveDocumentID(org string, query *parser.Query) bool {
	id := query.DocumentID
	return id != "" && v.Keys.Contains(keyspace.GetDocumentKey(org, id))
}

// findPinnedDocument returns the document of v whose ID is the text of w.query, or nil.
func (w *worker) findPinnedDocument(v *view, statistics *search.Statistics) (*search.Pinned, error) {
	if !v.mayHaveDocumentID(w.request.Org, w.query) {
		return nil, nil
	}
	stored, err := w.config.Store.GetDocument(w.request.Org, w.query.DocumentID)
	if err != nil {
		return nil, err
	} else if v.replica.AddDependency(stored.GetLastTimestamp()); !stored.IsLive() {
		return nil, nil
	}
	ordinal, isFound := v.Catalog.FindOrdinal(stored.Key.DocumentHash, keyspace.Timestamp(stored.TextTimestamp))
	if !isFound {
		return nil, nil
	}
	return &search.Pinned{Ordinal: search.Ordinal(ordinal), Score: search.ComputeIDScore(w.query.Plan, statistics)}, nil
}
