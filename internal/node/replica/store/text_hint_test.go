package store_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/node/replica/store"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

// listHintedTexts returns the texts in the order in which they were written.
func listHintedTexts(t testing.TB, writer *storetest.Writer) (texts []store.HintedText) {
	require.NoError(t, writer.ScanTextHints(keyspace.FullRange, func(text store.HintedText) { texts = append(texts, text) }))
	slices.SortFunc(texts, func(a, b store.HintedText) int { return cmp.Compare(a.Key.Timestamp, b.Key.Timestamp) })
	return texts
}

func TestHintsFollowRelocationsAndEndWithTheirFiles(t *testing.T) {
	const documentCount = 100
	writer := storetest.OpenWriter(t, vfs.NewMem())
	for id := range documentCount {
		writer.ApplyOperation(newLongPut(id, 1))
	}
	texts, relocatedHints := listHintedTexts(t, writer), map[store.TextKey]store.TextHint{}
	writer.ObserveRelocations(func(relocated []store.HintedText) {
		for _, text := range relocated {
			relocatedHints[text.Key] = text.Hint
		}
	})
	readText := func(id int, hint store.TextHint) (store.TextHint, error) {
		return writer.ReadHintedText(store.HintedText{Key: texts[id].Key, Hint: hint}, func(_, text []byte) error {
			require.Equal(t, newLongPut(id, 1).Content.Text, text)
			return nil
		})
	}
	hint, err := readText(0, texts[1].Hint)
	require.NoError(t, err)
	require.Equal(t, texts[0].Hint, hint, "the hint of another text must be replaced")

	for id := 1; id < documentCount; id += 2 {
		writer.ApplyOperation(storetest.NewDelete("org", fmt.Sprint("d", id), 2))
	}
	require.NoError(t, writer.SweepTexts(time.Now().Add(time.Hour)))
	_, err = readText(1, texts[1].Hint)
	require.NoError(t, err, "a read with a valid hint must not need the swept row")

	require.NoError(t, collectGarbage(writer, 1000*time.Hour))
	require.NotEmpty(t, relocatedHints)
	for id, text := range texts {
		if hint, err = readText(id, text.Hint); id%2 == 1 {
			require.ErrorIs(t, err, store.ErrTextNotFound)
		} else {
			require.NoError(t, err)
			require.Equal(t, cmp.Or(relocatedHints[text.Key], text.Hint), hint)
		}
	}
}
