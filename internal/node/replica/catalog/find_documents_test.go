package catalog_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/node/replica/catalog"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

func TestFindDocumentsEqualsFindDocument(t *testing.T) {
	writer, documents, random := storetest.OpenWriter(t, vfs.NewMem()), catalog.New(), rand.New(rand.NewPCG(1, 2))
	lookups := []catalog.Lookup{{}}
	for step := range int64(3000) {
		applyOperation(writer, documents, storetest.DrawOperation(random, 500, 10+step/10))
		if view := documents.GetView(org); view.GetOrdinalCount() > 0 {
			entry := view.GetDocument(catalog.Ordinal(random.IntN(int(view.GetOrdinalCount())))).Entry
			lookups = append(lookups, catalog.Lookup{DocumentHash: entry.DocumentHash + uint64(step%10/9), TextTimestamp: entry.TextTimestamp, IsFound: true})
		}
	}
	foundCount := 0
	for batch := range slices.Chunk(lookups, catalog.MaxLookupCount) {
		documents.GetOrg(org).FindDocuments(batch)
		for _, lookup := range batch {
			ordinal, entry, isFound := documents.GetOrg(org).FindDocument(lookup.DocumentHash, lookup.TextTimestamp)
			if require.Equal(t, isFound, lookup.IsFound); isFound {
				require.Equal(t, []any{ordinal, entry.TextBytes}, []any{lookup.Ordinal, lookup.TextBytes})
				foundCount++
			}
		}
	}
	require.Greater(t, foundCount, 100)
	require.Less(t, foundCount, len(lookups)-100)
}

// BenchmarkFindDocuments looks up the documents of a large organization in random order, as the attachment of a segment does.
func BenchmarkFindDocuments(b *testing.B) {
	updates := buildUpdates(b, 1_000_000, 1)
	documents := applyUpdates(updates).GetOrg("org-00000")
	var lookups []catalog.Lookup
	for _, index := range rand.New(rand.NewPCG(1, 2)).Perm(len(updates)) {
		if update := updates[index]; update.Document.StoredDocument != nil {
			lookups = append(lookups, catalog.Lookup{DocumentHash: update.Document.Key.DocumentHash, TextTimestamp: update.Timestamp})
		}
	}
	for name, findBatch := range map[string]func([]catalog.Lookup){
		"batch": documents.FindDocuments,
		"single": func(batch []catalog.Lookup) {
			for _, lookup := range batch {
				documents.FindDocument(lookup.DocumentHash, lookup.TextTimestamp)
			}
		},
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				for batch := range slices.Chunk(lookups, catalog.MaxLookupCount) {
					findBatch(batch)
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(lookups)), "ns/document")
		})
	}
}
