package store_test

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/node/replica/store"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

func TestReplayOnLowDiskTakesNoFurtherSpace(t *testing.T) {
	const entryCount, flushedIndex = 40, 9
	directory := t.TempDir()
	replayLog := func() (textBytes int64) {
		opened, err := store.Open(store.Config{
			FS: store.WrapAsFull(vfs.Default), Directory: directory, Logger: slog.New(slog.DiscardHandler),
			OnFatalError: func(err error) { t.Error(err) }, TextFileBytes: storetest.TextFileBytes,
		})
		require.NoError(t, err)
		opened.StopBackgroundWork()
		state, _, err := opened.GetPartition(storetest.Partition)
		require.NoError(t, err)
		for state.Range = keyspace.FullRange.Encode(); state.AppliedIndex < entryCount; {
			state.AppliedIndex++
			batch := opened.NewBatch(storetest.Partition)
			_, err := batch.ApplyOperation(newLongPut(int(state.AppliedIndex), 1), keyspace.Timestamp(state.AppliedIndex))
			require.NoError(t, errors.Join(err, batch.Commit(state), batch.Close()))
			if state.AppliedIndex == flushedIndex {
				require.NoError(t, opened.Sync())
			}
		}
		require.NoError(t, errors.Join(opened.VerifyAllTexts(t.Context()), opened.Close()))
		entries, err := os.ReadDir(filepath.Join(directory, "texts"))
		require.NoError(t, err)
		for _, entry := range entries {
			info, err := entry.Info()
			require.NoError(t, err)
			textBytes += info.Size()
		}
		return textBytes
	}
	const fileHeaderBytes = 8
	expectedBytes := replayLog()
	for range 2 {
		require.InDelta(t, expectedBytes, replayLog(), fileHeaderBytes)
	}
}

func TestOpenMakesTheLoadedManifestDurable(t *testing.T) {
	memory := vfs.NewCrashableMem()
	var skipsManifestSync atomic.Bool
	var appliedIndex uint64
	t.Run("process that ends before the sync", func(t *testing.T) {
		writer := openIdleWriter(t, unsyncedManifestFS{memory, &skipsManifestSync})
		writer.ApplyOperation(newLongPut(1, 1))
		skipsManifestSync.Store(true)
		require.NoError(t, writer.Sync())
		appliedIndex = writer.State.AppliedIndex
	})
	require.Equal(t, appliedIndex, openIdleWriter(t, memory).State.AppliedIndex)
	require.Equal(t, appliedIndex, openIdleWriter(t, memory.CrashClone(vfs.CrashCloneCfg{})).State.AppliedIndex)
}

type unsyncedManifestFS struct {
	vfs.FS
	skipsSync *atomic.Bool
}

type unsyncedFile struct {
	vfs.File
	skipsSync *atomic.Bool
}

func (f unsyncedManifestFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	if err == nil && strings.Contains(name, "MANIFEST-") && !strings.Contains(name, "marker") {
		file = unsyncedFile{file, f.skipsSync}
	}
	return file, err
}

func (f unsyncedFile) Sync() error {
	if f.skipsSync.Load() {
		return nil
	}
	return f.File.Sync()
}

func TestScrubUnderSnapshotStaysWithinTheFreeSpace(t *testing.T) {
	const availableBytes = 8 * storetest.TextFileBytes
	memory := vfs.NewMem()
	writer := openIdleWriter(t, store.WrapWithFreeSpace(memory, availableBytes))
	for index := range 300 {
		writer.ApplyOperation(newLongPut(index, 1))
		writer.ApplyOperation(storetest.NewPut("erased", fmt.Sprint(index), 1, erasedMarker, nil))
	}
	snapshot := writer.NewSnapshot(storetest.Partition)
	eraseAndSweep(t, writer, "erased")
	initialContents, _ := readTextFiles(t, memory)

	scrubbed := make(chan error, 1)
	go func() { scrubbed <- writer.ScrubFiles(t.Context()) }()
	require.Eventually(t, func() bool { return len(scrubbed) > 0 || snapshot.IsAwaited() }, time.Minute, time.Millisecond)
	peakContents, _ := readTextFiles(t, memory)
	_, err := snapshot.WriteTo(io.Discard)
	require.NoError(t, errors.Join(err, snapshot.Close(), <-scrubbed, readAllTexts(writer)))
	require.Less(t, len(peakContents)-len(initialContents), availableBytes)
	finalContents, _ := readTextFiles(t, memory)
	require.NotContains(t, string(finalContents), erasedMarker)
}

func TestTableSizeIsKnownWhileTheManifestWaitsForSpace(t *testing.T) {
	var isFull, hasFailed atomic.Bool
	writer := storetest.OpenWriter(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFull.Load() && operation.Kind == errorfs.OpFileWrite && strings.Contains(operation.Path, "MANIFEST-") {
			hasFailed.Store(true)
			return syscall.ENOSPC
		}
		return nil
	})))
	writer.ApplyOperation(newLongPut(1, 1))
	isFull.Store(true)
	synced := make(chan error)
	go func() { synced <- writer.Sync() }()
	defer func() {
		isFull.Store(false)
		require.NoError(t, <-synced)
	}()
	require.Eventually(t, func() bool { return hasFailed.Load() && writer.GetTableBytes() > 0 }, 30*time.Second, time.Millisecond)
}
