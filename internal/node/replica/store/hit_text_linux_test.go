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
				for i := 0; i < hitCount && prefetches; i++ {
					writer.PrefetchText(page[i].Hint)
				}
				for _, text := range page {
					_, err := writer.ReadHintedText(text, func(_, _ []byte) error { return nil })
					require.NoError(b, err)
				}
			}
		})
	}
}
