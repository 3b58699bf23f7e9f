package store_test

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/store"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

const erasedMarker = "qconfidentialmarker"

func findFilesWithMarker(t *testing.T, filesystem vfs.FS) (paths []string) {
	for _, directory := range []string{"store", textDirectory} {
		names, err := filesystem.List(directory)
		require.NoError(t, err)
		for _, name := range names {
			path := filesystem.PathJoin(directory, name)
			if path == textDirectory {
				continue
			}
			file, err := filesystem.Open(path)
			if errors.Is(err, fs.ErrNotExist) {
				continue
			}
			require.NoError(t, err)
			content, err := io.ReadAll(file)
			if require.NoError(t, errors.Join(err, file.Close())); bytes.Contains(content, []byte(erasedMarker)) {
				paths = append(paths, path)
			}
		}
	}
	return paths
}

func eraseAndSweep(t *testing.T, writer *storetest.Writer, org string) {
	writer.ApplyOperation(newErasure(org))
	require.NoError(t, errors.Join(writer.PurgeErasures(t.Context()), writer.SweepTexts(time.Now().Add(time.Hour))))
}

// requireCleanAfterScrub waits for Pebble, which deletes obsolete tables in the background.
func requireCleanAfterScrub(t *testing.T, writer *storetest.Writer, filesystem vfs.FS) {
	require.NotEmpty(t, findFilesWithMarker(t, filesystem))
	require.NoError(t, writer.ScrubFiles(t.Context()))
	require.Eventually(t, func() bool { return len(findFilesWithMarker(t, filesystem)) == 0 }, 30*time.Second, 10*time.Millisecond)
}

// openIdleWriter returns a store that is maintained only by the test.
func openIdleWriter(t *testing.T, filesystem vfs.FS) *storetest.Writer {
	writer := storetest.OpenWriter(t, filesystem)
	writer.StopBackgroundWork()
	return writer
}

// partialWriteFS writes all but the last byte of each append to a text file while isFull is set.
type partialWriteFS struct {
	vfs.FS
	isFull *atomic.Bool
}

type partialWriteFile struct {
	vfs.File
	isFull *atomic.Bool
}

func (f partialWriteFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	if err == nil && strings.HasSuffix(name, ".text") {
		file = partialWriteFile{file, f.isFull}
	}
	return file, err
}

func (f partialWriteFile) WriteAt(data []byte, offset int64) (int, error) {
	if !f.isFull.Load() {
		return f.File.WriteAt(data, offset)
	}
	_, err := f.File.WriteAt(data[:len(data)-1], offset)
	return 0, errors.Join(err, syscall.ENOSPC)
}

func TestScrubRemovesPartialAppend(t *testing.T) {
	filesystem := partialWriteFS{vfs.NewMem(), &atomic.Bool{}}
	writer := openIdleWriter(t, filesystem)
	writer.ApplyOperation(storetest.NewPut("kept", "d", 1, "text", nil))
	filesystem.isFull.Store(true)
	writer.ApplyOperation(storetest.NewPut("erased", "d", 1, erasedMarker, nil))
	filesystem.isFull.Store(false)
	eraseAndSweep(t, writer, "erased")
	requireCleanAfterScrub(t, writer, filesystem)
}

func TestRecordAfterErasureRequestsAnotherScrub(t *testing.T) {
	writer := openIdleWriter(t, vfs.NewMem())
	eraseAndSweep(t, writer, "erased")
	for _, operation := range []*pb.Operation{storetest.NewPut("erased", "d", 1, erasedMarker, nil), newErasure("erased")} {
		require.NoError(t, writer.ScrubFiles(t.Context()))
		require.False(t, writer.HasScrubRequest(t))
		writer.ApplyOperation(operation)
		require.NoError(t, writer.PurgeErasures(t.Context()))
		require.True(t, writer.HasScrubRequest(t), operation.Kind)
	}
}

func TestUpgradeRequestsScrub(t *testing.T) {
	for _, version := range []byte{2, 3} {
		filesystem := vfs.NewCrashableMem()
		writer := openIdleWriter(t, filesystem)
		require.False(t, writer.HasScrubRequest(t))
		require.NoError(t, errors.Join(writer.SetFormatVersion(version), writer.Sync()))
		require.True(t, openIdleWriter(t, filesystem.CrashClone(vfs.CrashCloneCfg{})).HasScrubRequest(t))
	}
}

func TestScrubInterruptsEveryOverdueSnapshotAndMakesRepetitionsUrgent(t *testing.T) {
	writer := openIdleWriter(t, vfs.NewMem())
	writer.ApplyOperation(newLongPut(1, 1))
	wasInterrupted := false
	for attempt, timeout := range []time.Duration{0, 0, time.Hour, 0} {
		snapshot := writer.NewSnapshot(storetest.Partition)
		require.False(t, snapshot.IsUrgent())
		areClosed := writer.WatchSnapshots(timeout)
		later := writer.NewSnapshot(storetest.Partition + 1)
		require.False(t, areClosed())
		require.Equal(t, wasInterrupted, snapshot.IsUrgent(), "attempt=%d", attempt)
		_, err := snapshot.WriteTo(io.Discard)
		wasInterrupted = errors.Is(err, store.ErrSnapshotInterrupted)
		require.Equal(t, timeout == 0, wasInterrupted, "attempt=%d, error=%v", attempt, err)
		require.NoError(t, snapshot.Close())
		require.True(t, areClosed())
		require.NoError(t, later.Close())
	}
}
