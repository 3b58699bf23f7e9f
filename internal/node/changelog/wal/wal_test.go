package wal

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

const testDirectory = "/data/log"

// testLog is a Log with the payloads that Open replayed and the last synced position.
type testLog struct {
	*Log
	payloads [][]byte
	position atomic.Pointer[Position]
	failures chan error
}

func tryOpenLog(filesystem vfs.FS, segmentBytes int64) (opened *testLog, err error) {
	opened = &testLog{failures: make(chan error, 1)}
	opened.Log, err = Open(Config{
		FS: filesystem, Directory: testDirectory, SegmentBytes: segmentBytes,
		OnBatchEnd: func() {},
		OnSync:     func(position Position) error { opened.position.Store(&position); return nil },
		OnError:    func(err error) { opened.failures <- err },
	}, func(_ Location, payload []byte) error {
		opened.payloads = append(opened.payloads, bytes.Clone(payload))
		return nil
	})
	return opened, err
}

func openLog(t testing.TB, filesystem vfs.FS, segmentBytes int64) *testLog {
	t.Helper()
	opened, err := tryOpenLog(filesystem, segmentBytes)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, opened.Close()) })
	return opened
}

func (l *testLog) appendPayload(payload string) Location {
	done := make(chan Location)
	l.Append([]Record{{Data: []byte(payload)}}, func(locations []Location) { done <- locations[0] })
	return <-done
}

func getTestSegmentPath(sequence Sequence) string {
	return testDirectory + "/" + formatSegmentName(sequence)
}

func readFile(t testing.TB, filesystem vfs.FS, path string) []byte {
	file, err := filesystem.Open(path)
	require.NoError(t, err)
	data, err := io.ReadAll(file)
	require.NoError(t, errors.Join(err, file.Close()))
	return data
}

func writeFile(t testing.TB, filesystem vfs.FS, path string, data []byte) {
	require.NoError(t, filesystem.MkdirAll(testDirectory, 0o700))
	file, err := filesystem.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(bytes.Clone(data))
	require.NoError(t, errors.Join(err, file.Close()))
}

// createPayload returns the payload of the record with the given number.
func createPayload(number int) []byte {
	return bytes.Repeat(fmt.Appendf(nil, "%d,", number), 1+number*7919%1500)
}

func TestCrashKeepsAcknowledgedAppendsWhole(t *testing.T) {
	const recordsPerAppend, appendCount = 3, 12
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 0))
		filesystem, acknowledgedCount := vfs.NewCrashableMem(), 0
		for range 5 {
			// The crash happens before a random filesystem operation, on the log's goroutine.
			var crashed *vfs.MemFS
			var mutex sync.Mutex
			var durableCount atomic.Int64
			operationCount, expectedCount := random.IntN(50), acknowledgedCount
			durableCount.Store(int64(acknowledgedCount))
			crash := func() {
				acknowledgedCount = int(durableCount.Load())
				crashed = filesystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: random.IntN(101), RNG: random})
			}
			log := openLog(t, errorfs.Wrap(filesystem, errorfs.InjectorFunc(func(errorfs.Op) error {
				mutex.Lock()
				defer mutex.Unlock()
				if operationCount--; operationCount == -1 {
					crash()
				}
				return nil
			})), 40<<10)
			if len(log.payloads) < expectedCount || len(log.payloads)%recordsPerAppend != 0 {
				t.Fatalf("seed %d: recovered %d records, expected whole appends and at least %d", seed, len(log.payloads), expectedCount)
			}
			for number, payload := range log.payloads {
				if !bytes.Equal(payload, createPayload(number)) {
					t.Fatalf("seed %d: record %d differs", seed, number)
				}
			}
			var appends sync.WaitGroup
			for i := range appendCount {
				var records []Record
				for j := range recordsPerAppend {
					payload := createPayload(len(log.payloads) + i*recordsPerAppend + j)
					records = append(records, Record{Prefix: payload[:1], Data: payload[1:]})
				}
				appends.Add(1)
				log.Append(records, func([]Location) {
					durableCount.Store(int64(len(log.payloads) + (i+1)*recordsPerAppend))
					appends.Done()
				})
				if i%3 == 2 {
					appends.Wait()
				}
			}
			require.NoError(t, log.Close())
			if crashed == nil {
				crash()
			}
			filesystem = crashed
		}
	}
}

// TestDamageIsDetected flips each byte in turn. Open must fail, except in the last batch, where the
// high-water mark must show the loss.
func TestDamageIsDetected(t *testing.T) {
	filesystem := vfs.NewMem()
	log := openLog(t, filesystem, 3*minRecordCharge)
	var last Location
	for i := range 5 {
		last = log.appendPayload(fmt.Sprint("record ", i))
	}
	require.NoError(t, log.Close())
	segments := [][]byte{readFile(t, filesystem, getTestSegmentPath(1)), readFile(t, filesystem, getTestSegmentPath(2))}
	for i, data := range segments {
		for offset := range data {
			damaged := vfs.NewMem()
			data[offset] ^= 0x10
			writeFile(t, damaged, getTestSegmentPath(1), segments[0])
			writeFile(t, damaged, getTestSegmentPath(2), segments[1])
			data[offset] ^= 0x10
			if i == 1 && int64(offset) >= last.Offset {
				if reopened := openLog(t, damaged, 1<<20); len(reopened.payloads) != 4 || reopened.ContainsPosition(*log.position.Load()) {
					t.Fatalf("offset %d: recovered %d records, expected 4 and a position behind the mark", offset, len(reopened.payloads))
				}
			} else if _, err := tryOpenLog(damaged, 1<<20); !errors.Is(err, ErrCorrupt) {
				t.Fatalf("segment %d, offset %d: error is %v, expected ErrCorrupt", i+1, offset, err)
			}
		}
	}
	require.NoError(t, filesystem.Remove(getTestSegmentPath(1)))
	if _, err := tryOpenLog(filesystem, 1<<20); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("error without the first segment is %v, expected ErrCorrupt", err)
	}
}

func TestOldCopyNeverContainsLaterPosition(t *testing.T) {
	filesystem := vfs.NewCrashableMem()
	log := openLog(t, filesystem, minRecordCharge*2)
	log.appendPayload("shared")
	oldCopy := filesystem.CrashClone(vfs.CrashCloneCfg{})
	var positions []Position
	for range 5 {
		log.appendPayload("new")
		positions = append(positions, *log.position.Load())
	}
	require.NoError(t, log.Close())
	diverged := openLog(t, oldCopy, minRecordCharge*2)
	for range 20 {
		diverged.appendPayload("a longer record of the old copy")
	}
	require.NoError(t, diverged.Close())
	current, old := openLog(t, filesystem, 1<<20), openLog(t, oldCopy, 1<<20)
	for _, position := range positions {
		if !current.ContainsPosition(position) || old.ContainsPosition(position) {
			t.Errorf("position %+v: expected only in the current log", position)
		}
	}
}

func TestReleaseDeletesSegments(t *testing.T) {
	filesystem := vfs.NewMem()
	log := openLog(t, filesystem, 1)
	log.appendPayload("released")
	kept := log.appendPayload("kept")
	log.ReleaseSegments(kept.Segment)
	log.appendPayload("last")
	if payload, err := log.ReadRecord(kept); err != nil || string(payload) != "kept" {
		t.Errorf("read %q with error %v, expected kept", payload, err)
	}
	require.NoError(t, log.Close())
	if _, err := filesystem.Stat(getTestSegmentPath(1)); err == nil {
		t.Error("the released segment exists")
	}
	if payloads := openLog(t, filesystem, 1).payloads; fmt.Sprintf("%s", payloads) != "[kept last]" {
		t.Errorf("replayed %s, expected [kept last]", payloads)
	}
}

func TestFullDiskDelaysAppendsButFailedSyncStopsLog(t *testing.T) {
	var fullCount atomic.Int32
	var failsSync atomic.Bool
	filesystem := vfs.NewMem()
	log := openLog(t, errorfs.Wrap(filesystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWrite && fullCount.Add(-1) >= 0 || operation.Kind == errorfs.OpFileSyncData && failsSync.Load() {
			return syscall.ENOSPC
		}
		return nil
	})), 1<<20)
	fullCount.Store(2)
	if payload, err := log.ReadRecord(log.appendPayload("delayed")); err != nil || string(payload) != "delayed" {
		t.Errorf("read %q with error %v, expected delayed", payload, err)
	}
	failsSync.Store(true)
	log.Append([]Record{{Data: []byte("unsynced")}}, func([]Location) { t.Error("an unsynced append was acknowledged") })
	if err := <-log.failures; !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("error is %v, expected ENOSPC", err)
	}
}

// FuzzOpen replaces all that follows a segment's header. Open must report corruption, or recover
// records that survive another restart unchanged.
func FuzzOpen(f *testing.F) {
	header := segmentHeader{sequence: 1, salt: 7, firstSequence: 1}.encode()
	writer := segmentWriter{position: Position{1, 7, segmentHeaderBytes}, syncedLength: segmentHeaderBytes}
	for i := range 4 {
		writer.writeRecord(Record{Data: fmt.Appendf(nil, "record %d", i)}, i%2 == 1)
		if i == 1 {
			writer.syncedLength = writer.position.Length
		}
		f.Add(slices.Clone(writer.buffer))
	}
	f.Fuzz(func(t *testing.T, records []byte) {
		filesystem := vfs.NewMem()
		writeFile(t, filesystem, getTestSegmentPath(1), slices.Concat(header, records))
		first, err := tryOpenLog(filesystem, 1<<20)
		if errors.Is(err, ErrCorrupt) {
			return
		}
		require.NoError(t, err)
		require.NoError(t, first.Close())
		if second := openLog(t, filesystem, 1<<20); !slices.EqualFunc(first.payloads, second.payloads, bytes.Equal) {
			t.Fatalf("replayed %q, then %q", first.payloads, second.payloads)
		}
	})
}

func TestPaddingIsOverwrittenAndNeverReplayed(t *testing.T) {
	const appendCount, segmentBytes = 3000, 128 << 10
	filesystem := vfs.NewCrashableMem()
	log := openLog(t, filesystem, segmentBytes)
	random := rand.New(rand.NewPCG(1, 0))
	var paddedCount int
	for i := range appendCount {
		location := log.appendPayload(fmt.Sprintf("%050d", i))
		info, err := filesystem.Stat(getTestSegmentPath(location.Segment))
		require.NoError(t, err)
		if info.Size() > log.position.Load().Length {
			paddedCount++
		}
		if i%97 != 0 {
			continue
		}
		recovered := openLog(t, filesystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random}), segmentBytes)
		if len(recovered.payloads) != i+1 || string(recovered.payloads[i]) != fmt.Sprintf("%050d", i) || !recovered.ContainsPosition(*log.position.Load()) {
			t.Fatalf("recovered %d records, expected %d and the last synced position", len(recovered.payloads), i+1)
		}
	}
	if paddedCount < appendCount/2 {
		t.Fatalf("%d of %d appends ended within padding, expected most", paddedCount, appendCount)
	}
}
