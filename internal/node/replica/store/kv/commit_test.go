package kv

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func openTestDB(t *testing.T, filesystem vfs.FS, syncTexts func() error) *DB {
	require.NoError(t, filesystem.MkdirAll("store", 0o700))
	d, err := Open(Config{
		FS: filesystem, Directory: "store", Logger: slog.New(slog.DiscardHandler), OnFatalError: func(err error) { t.Error(err) }, SyncTexts: syncTexts,
	})
	require.NoError(t, err)
	return d
}

func readAllPairs(t *testing.T, reader pebble.Reader) map[string]string {
	iterator, err := reader.NewIter(nil)
	require.NoError(t, err)
	pairs := map[string]string{}
	for iterator.First(); iterator.Valid(); iterator.Next() {
		pairs[string(iterator.Key())] = string(iterator.Value())
	}
	require.NoError(t, iterator.Close())
	return pairs
}

func readString(t *testing.T, reader pebble.Reader, key string) string {
	value, closer, err := reader.Get([]byte(key))
	if errors.Is(err, pebble.ErrNotFound) {
		return ""
	}
	require.NoError(t, err)
	defer func() { require.NoError(t, closer.Close()) }()
	return string(value)
}

func TestNoOperationObservesThatWritesAreDeferred(t *testing.T) {
	filesystem, expected, random := vfs.NewMem(), map[string]string{}, rand.New(rand.NewPCG(1, 2))
	openDB := func() *DB { return openTestDB(t, filesystem, func() error { return nil }) }
	d := openDB()
	defer func() { require.NoError(t, d.Close()) }()
	for step := range 3000 {
		key, value, batch := fmt.Sprint(random.IntN(5)), fmt.Sprint(step), d.NewIndexedBatch()
		var err error
		switch random.IntN(20) {
		case 0:
			require.Equal(t, expected[key], readString(t, d, key))
		case 1:
			require.Equal(t, expected[key], readString(t, d.WrapReader(batch), key))
		case 2:
			require.Equal(t, expected, readAllPairs(t, d))
		case 3:
			snapshot := d.NewSnapshot()
			actual := readAllPairs(t, snapshot)
			err = snapshot.Close()
			require.Equal(t, expected, actual)
		case 4:
			expected[key], err = value, d.Set([]byte(key), []byte(value), pebble.NoSync)
		case 5:
			delete(expected, key)
			err = d.Delete([]byte(key), pebble.NoSync)
		case 6:
			maps.DeleteFunc(expected, func(other, _ string) bool { return other >= key })
			err = batch.DeleteRange([]byte(key), []byte("9"), nil)
		case 7:
			value += string(make([]byte, maxDeferredBytes))
			fallthrough
		default:
			expected[key], err = value, batch.Set([]byte(key), []byte(value), nil)
		}
		require.NoError(t, errors.Join(err, d.CommitBatch(batch), batch.Close()))
		if step%100 == 0 {
			require.NoError(t, errors.Join(d.FlushUnlessCanceled(t.Context()), d.Close()))
			d = openDB()
			require.Equal(t, expected, readAllPairs(t, d))
		}
	}
}

func TestWritesAreNotDeferredWhileTheyCouldStall(t *testing.T) {
	var manifestMutex sync.Mutex
	manifestWrites := make(chan struct{}, 100)
	d := openTestDB(t, vfs.NewMem(), func() error {
		manifestWrites <- struct{}{}
		manifestMutex.Lock()
		defer manifestMutex.Unlock()
		return nil
	})
	defer func() { require.NoError(t, d.Close()) }()
	commitKey := func(key string) (isDeferred bool) {
		batch := d.NewBatch()
		require.NoError(t, errors.Join(batch.Set([]byte(key), []byte(key), nil), d.CommitBatch(batch), batch.Close()))
		return readString(t, d.database, key) == ""
	}
	require.NoError(t, d.Set([]byte("flushed"), nil, pebble.NoSync))
	require.True(t, commitKey("before"))

	for len(manifestWrites) > 0 {
		<-manifestWrites
	}
	manifestMutex.Lock()
	defer manifestMutex.Unlock()
	_, err := d.database.AsyncFlush()
	require.NoError(t, err)
	<-manifestWrites
	require.False(t, commitKey("during"))
	require.Equal(t, "before", readString(t, d.database, "before"))
}
