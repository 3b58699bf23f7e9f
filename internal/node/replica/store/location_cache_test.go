package store_test

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/node/replica/store"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

func TestHitTextsFollowRelocationsAndEndWithTheirFiles(t *testing.T) {
	const documentCount = 100
	writer := storetest.OpenWriter(t, vfs.NewMem())
	keys := make([]store.TextKey, documentCount)
	for id := range keys {
		writer.ApplyOperation(newLongPut(id, 1))
		document, err := writer.GetDocument("org", fmt.Sprint("d", id))
		require.NoError(t, err)
		keys[id] = document.GetTextKey()
	}
	readText := func(id int) error {
		return writer.ReadHitText(keys[id], func(_, text []byte) error {
			if !bytes.Equal(text, newLongPut(id, 1).Content.Text) {
				t.Errorf("document %d has another text", id)
			}
			return nil
		})
	}
	for id := 1; id < documentCount; id += 2 {
		writer.ApplyOperation(storetest.NewDelete("org", fmt.Sprint("d", id), 2))
	}
	require.NoError(t, writer.SweepTexts(time.Now().Add(time.Hour)))
	// Only the cache still has this location.
	require.NoError(t, readText(documentCount-1))
	require.NoError(t, collectGarbage(writer, 1000*time.Hour))
	for id := range 2 * documentCount {
		if err := readText(id % documentCount); id%2 == 0 && err != nil || id%2 == 1 && !errors.Is(err, store.ErrTextNotFound) {
			t.Errorf("document %d: error = %v", id%documentCount, err)
		}
	}
}
