package catalog_test

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
	"github.com/genswitch/genswitch/internal/node/replica/store"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

func TestCatalogHasTheLocationOfEveryCurrentText(t *testing.T) {
	writer, applied, learned, random := storetest.OpenWriter(t, vfs.NewMem()), catalog.New(), catalog.New(), rand.New(rand.NewPCG(3, 4))
	for step := range int64(3000) {
		_, updates := writer.ApplyOperation(storetest.DrawOperation(random, 600, 10+step))
		for _, update := range updates {
			applied.ApplyUpdate(update)
			update.TextHint = 0
			learned.ApplyUpdate(update)
		}
	}
	for _, entry := range learned.GetView(org).GetEntries() {
		require.NoError(t, learned.GetOrg(org).ReadText(writer.Reader, learned.GetView(org).GetTextKey(entry), func(_, _ []byte) error { return nil }))
	}
	loaded, err := catalog.Load(writer.Reader, writer.State)
	require.NoError(t, err)
	expected := map[store.TextKey]store.TextHint{}
	require.NoError(t, writer.ScanTextHints(keyspace.FullRange, func(text store.HintedText) { expected[text.Key] = text.Hint }))
	for name, documents := range map[string]*catalog.Catalog{
		"applied": applied, "learned by reads": learned, "loaded": loaded, "copied": applied.CopySuffix(keyspace.GetHomeKey(org)),
		"split": applied.CopySuffix(keyspace.Key{OrgHash: keyspace.HashName(org), DocumentHash: 1 << 63}),
	} {
		view := documents.GetView(org)
		require.Positive(t, view.Size.DocumentCount, name)
		for _, entry := range view.GetEntries() {
			key := view.GetTextKey(entry)
			require.NotZero(t, expected[key], name)
			require.Equal(t, expected[key], documents.GetOrg(org).FindTextHint(key), name)
		}
	}
}
