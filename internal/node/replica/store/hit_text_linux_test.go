package store_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/genswitch/genswitch/internal/node/replica/store"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

func TestEvictedTextsAreReportedAndCachedAgain(t *testing.T) {
	t.Chdir(t.TempDir())
	writer := storetest.OpenWriter(t, vfs.Default)
	for i := range 200 {
		writer.ApplyOperation(newLongPut(i, 1))
	}
	require.NoError(t, writer.Sync())
	listMissing := func() (missing []store.TextHint) {
		for _, text := range listHintedTexts(t, writer) {
			if !writer.IsTextCached(text.Hint) {
				missing = append(missing, text.Hint)
			}
		}
		return missing
	}
	require.Empty(t, listMissing())
	paths, err := filepath.Glob("*/*/*.text")
	require.NoError(t, err)
	hasMiss := false
	for _, path := range paths {
		file, err := os.Open(path)
		require.NoError(t, err)
		evict := func() { require.NoError(t, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)) }
		evict()
		_, err = unix.Preadv2(int(file.Fd()), [][]byte{{0}}, 0, unix.RWF_NOWAIT)
		hasMiss = hasMiss || errors.Is(err, unix.EAGAIN)
		_, _ = file.Read([]byte{0}) // A page cannot be evicted while the disk delivers it.
		evict()
		require.NoError(t, file.Close())
	}
	if !hasMiss {
		t.Skip("the filesystem does not report misses of the page cache")
	}
	missing := listMissing()
	require.NotEmpty(t, missing)
	writer.CacheTexts(missing)
	for _, hint := range missing {
		require.True(t, writer.IsTextCached(hint))
	}
}

// BenchmarkColdPage reads the texts of ten hits, none of which is in the page cache.
func BenchmarkColdPage(b *testing.B) {
	const documentCount, hitCount = 5000, 10
	b.Chdir(b.TempDir())
	writer, random := storetest.OpenWriter(b, vfs.Default), rand.NewChaCha8([32]byte{})
	body := make([]byte, 3000)
	for i := range documentCount {
		_, _ = random.Read(body)
		writer.ApplyOperation(storetest.NewPut("org", fmt.Sprint(i), 1, string(body), nil))
	}
	require.NoError(b, writer.Sync())
	texts := listHintedTexts(b, writer)
	paths, err := filepath.Glob("*/*/*.text")
	require.NoError(b, err)
	// The test store's files are small, and hold equally many texts.
	evictText := func(index int) store.HintedText {
		file, err := os.Open(paths[index*len(paths)/documentCount])
		require.NoError(b, err)
		require.NoError(b, errors.Join(unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close()))
		return texts[index]
	}
	for _, prefetches := range []bool{false, true} {
		b.Run(fmt.Sprint("prefetches=", prefetches), func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				var page [hitCount]store.HintedText
				for i := range page {
					page[i] = evictText(int(random.Uint64() % documentCount))
				}
				b.StartTimer()
				var missing []store.TextHint
				for i := 0; i < hitCount && prefetches; i++ {
					if !writer.IsTextCached(page[i].Hint) {
						missing = append(missing, page[i].Hint)
					}
				}
				writer.CacheTexts(missing)
				for _, text := range page {
					_, err := writer.ReadHintedText(text, func(_, _ []byte) error { return nil })
					require.NoError(b, err)
				}
			}
		})
	}
}
