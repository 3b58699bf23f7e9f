package store_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/store"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

const textDirectory = "store/texts"

// newLongPut returns a put whose text does not compress, and is a function of id and version.
func newLongPut(id int, version int64) *pb.Operation {
	random := rand.NewChaCha8([32]byte{byte(id), byte(id >> 8), byte(version), byte(version >> 8)})
	body := make([]byte, 400+random.Uint64()%400)
	_, _ = random.Read(body)
	return storetest.NewPut("org", fmt.Sprint("d", id), version, string(body), nil)
}

// drawEdits returns puts and deletes that each supersede the document's previous text.
func drawEdits(random *rand.Rand, count, documentCount int) (operations []*pb.Operation) {
	for version := range int64(count) {
		if id := random.IntN(documentCount); version > 0 && random.IntN(8) == 0 {
			operations = append(operations, storetest.NewDelete("org", fmt.Sprint("d", id), version+1))
		} else {
			operations = append(operations, newLongPut(id, version+1))
		}
	}
	return operations
}

// collectGarbage sweeps all superseded texts, and collects as if the time were now plus age.
func collectGarbage(writer *storetest.Writer, age time.Duration) error {
	err := writer.SweepTexts(time.Now().Add(time.Hour))
	for hasMore := true; hasMore && err == nil; {
		hasMore, err = writer.CollectTexts(context.Background(), time.Now().Add(age))
	}
	return err
}

func readTextFiles(t *testing.T, filesystem vfs.FS) (contents []byte, names []string) {
	t.Helper()
	names, err := filesystem.List(textDirectory)
	require.NoError(t, err)
	slices.Sort(names)
	for _, name := range names {
		file, err := filesystem.Open(filesystem.PathJoin(textDirectory, name))
		require.NoError(t, err)
		content, err := io.ReadAll(file)
		require.NoError(t, errors.Join(err, file.Close()))
		contents = append(contents, content...)
	}
	return contents, names
}

func TestCrashAtAnyWriteLeavesEveryTextReadable(t *testing.T) {
	type crash struct {
		filesystem  vfs.FS
		syncedCount uint64
	}
	for seed := range uint64(4) {
		random, cloneRandom := rand.New(rand.NewPCG(seed, 3)), rand.New(rand.NewPCG(seed, 4))
		memory, operations := vfs.NewCrashableMem(), drawEdits(random, 200, 30)
		var mutex sync.Mutex
		var crashes []crash
		var syncedCount atomic.Uint64
		var isRecording atomic.Bool
		writer := storetest.OpenWriter(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			mutex.Lock()
			defer mutex.Unlock()
			isCritical := strings.Contains(operation.Path, "MANIFEST") || operation.Kind == errorfs.OpRemove
			if isRecording.Load() && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && (isCritical && cloneRandom.IntN(3) == 0 || cloneRandom.IntN(40) == 0) {
				synced := syncedCount.Load()
				crashes = append(crashes, crash{memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * cloneRandom.IntN(3), RNG: cloneRandom}), synced})
			}
			return nil
		})))
		isRecording.Store(true)
		for i, operation := range operations {
			writer.ApplyOperation(operation)
			switch random.IntN(40) {
			case 0:
				require.NoError(t, writer.Sync())
				syncedCount.Store(uint64(i + 1))
			case 1:
				require.NoError(t, collectGarbage(writer, 0))
			}
		}
		mutex.Lock()
		isRecording.Store(false)
		mutex.Unlock()
		if len(crashes) < 10 {
			t.Fatalf("seed %d: %d crashes, expected at least 10", seed, len(crashes))
		}
		for i, crashed := range crashes {
			t.Run(fmt.Sprint("seed ", seed, " crash ", i), func(t *testing.T) {
				recovered := storetest.OpenWriter(t, crashed.filesystem)
				appliedCount := recovered.State.AppliedIndex
				if appliedCount < crashed.syncedCount {
					t.Fatalf("applied index = %d, expected at least %d", appliedCount, crashed.syncedCount)
				}
				if appliedCount > 0 {
					requireEqualRegisters(t, openWithOperations(t, operations[:appliedCount]), recovered)
				}
				for _, operation := range operations[appliedCount:] {
					recovered.ApplyOperation(operation)
				}
				require.NoError(t, collectGarbage(recovered, 0))
				requireEqualRegisters(t, writer, recovered)
			})
		}
	}
}

func TestCollectionBoundsGarbageAndErasesOldTexts(t *testing.T) {
	filesystem, operations := vfs.NewMem(), drawEdits(rand.New(rand.NewPCG(1, 5)), 2000, 300)
	writer, current := storetest.OpenWriter(t, filesystem), map[string]*pb.Operation{}
	for _, operation := range operations {
		writer.ApplyOperation(operation)
		current[operation.Id] = operation
	}
	var liveBytes int
	for _, operation := range current {
		liveBytes += len(operation.Content.GetText())
	}
	require.NoError(t, collectGarbage(writer, 0))
	// Headers, IDs and checksums take 2% to 3%.
	if contents, _ := readTextFiles(t, filesystem); len(contents) > liveBytes*114/100 {
		t.Errorf("the files have %d bytes for %d live bytes", len(contents), liveBytes)
	}
	require.NoError(t, collectGarbage(writer, 8*24*time.Hour))
	contents, _ := readTextFiles(t, filesystem)
	for _, operation := range operations {
		if text := operation.Content.GetText(); text != nil && bytes.Contains(contents, text) != (current[operation.Id] == operation) {
			t.Fatalf("version %d of %s is on disk: %t; the current version is %d", operation.Version, operation.Id, bytes.Contains(contents, text), current[operation.Id].Version)
		}
	}
	requireEqualRegisters(t, openWithOperations(t, operations), writer)

	require.NoError(t, errors.Join(writer.DeletePartition(storetest.Partition), collectGarbage(writer, 0)))
	if _, names := readTextFiles(t, filesystem); len(names) > 0 {
		t.Errorf("files of a deleted partition = %q, expected none", names)
	}
}

func TestSnapshotSurvivesTheCollectionOfItsTexts(t *testing.T) {
	filesystem, operations := vfs.NewMem(), drawEdits(rand.New(rand.NewPCG(1, 6)), 400, 20)
	source := storetest.OpenWriter(t, filesystem)
	for _, operation := range operations[:200] {
		source.ApplyOperation(operation)
	}
	snapshot := source.NewSnapshot(storetest.Partition)
	for _, operation := range operations[200:] {
		source.ApplyOperation(operation)
	}
	require.NoError(t, collectGarbage(source, 0))
	var stream bytes.Buffer
	_, err := snapshot.WriteTo(&stream)
	_, pinnedNames := readTextFiles(t, filesystem)
	target := storetest.OpenWriter(t, vfs.NewMem())
	require.NoError(t, errors.Join(err, snapshot.Close(), collectGarbage(source, 0), target.RestorePartition(storetest.Partition, 200, &stream)))
	requireEqualRegisters(t, openWithOperations(t, operations[:200]), target)
	if _, names := readTextFiles(t, filesystem); len(names) > len(pinnedNames)/4 {
		t.Errorf("%d of %d files remain after the snapshot was closed", len(names), len(pinnedNames))
	}
}

func TestReadsWritesAndSweepsRaceWithRelocation(t *testing.T) {
	writer := storetest.OpenWriter(t, vfs.NewMem())
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	var workers errgroup.Group
	var operations []*pb.Operation
	var keys []store.TextKey
	applyPut := func(put *pb.Operation) {
		_, updates := writer.ApplyOperation(put)
		operations, keys = append(operations, put), append(keys, updates[0].Document.GetTextKey())
	}
	const constantCount, editedCount = 4, 10
	for id := range constantCount {
		applyPut(newLongPut(id, 1))
		key, expected := keys[id], operations[id].Content.Text
		workers.Go(func() (err error) {
			for ctx.Err() == nil && err == nil {
				err = writer.ReadText(key, func(_, text []byte) error {
					if !bytes.Equal(text, expected) {
						return fmt.Errorf("document %d has a wrong text", id)
					}
					return nil
				})
			}
			return err
		})
	}
	collected := make(chan struct{})
	workers.Go(func() (err error) {
		defer close(collected)
		for i := 0; i < 40 && err == nil; i++ {
			_, err = writer.CollectTexts(ctx, time.Now().Add(8*24*time.Hour))
			time.Sleep(time.Millisecond)
		}
		return err
	})
	for isCollecting := true; isCollecting; {
		applyPut(newLongPut(constantCount+len(operations)%editedCount, int64(len(operations))))
		require.NoError(t, writer.SweepTexts(time.Now().Add(time.Hour)))
		select {
		case <-collected:
			isCollecting = false
		case <-time.After(100 * time.Microsecond):
		}
	}
	cancel()
	require.NoError(t, workers.Wait())
	requireEqualRegisters(t, openWithOperations(t, operations), writer)
	for _, key := range keys[constantCount:max(constantCount, len(keys)-editedCount)] {
		if err := writer.ReadText(key, func(_, _ []byte) error { return nil }); !errors.Is(err, store.ErrTextNotFound) {
			t.Fatalf("reading the swept text %v: error = %v, expected ErrTextNotFound", key, err)
		}
	}
}

func TestDamagedTextIsCorruption(t *testing.T) {
	for name, damage := range map[string]func(content []byte) []byte{
		"changed byte": func(content []byte) []byte { content[100] ^= 1; return content },
		"truncated":    func(content []byte) []byte { return content[:len(content)-1] },
		"zeroed":       func(content []byte) []byte { return make([]byte, len(content)) },
		"missing":      func([]byte) []byte { return nil },
	} {
		t.Run(name, func(t *testing.T) {
			original := vfs.NewCrashableMem()
			writer := storetest.OpenWriter(t, original)
			_, updates := writer.ApplyOperation(newLongPut(1, 1))
			require.NoError(t, writer.Sync())
			filesystem := original.CrashClone(vfs.CrashCloneCfg{})
			content, names := readTextFiles(t, filesystem)
			path := filesystem.PathJoin(textDirectory, names[0])
			require.NoError(t, filesystem.Remove(path))
			if content = damage(content); content != nil {
				file, err := filesystem.Create(path, vfs.WriteCategoryUnspecified)
				require.NoError(t, err)
				_, err = file.Write(content)
				require.NoError(t, errors.Join(err, file.Close()))
			}
			var reportCount atomic.Int32
			damaged := storetest.OpenWriterWithHandler(t, filesystem, func(error) { reportCount.Add(1) })
			readErr := damaged.ReadText(updates[0].Document.GetTextKey(), func(_, _ []byte) error { return nil })
			snapshot := damaged.NewSnapshot(storetest.Partition)
			_, streamErr := snapshot.WriteTo(io.Discard)
			require.NoError(t, snapshot.Close())
			if !store.IsCorruption(readErr) || !store.IsCorruption(streamErr) || reportCount.Load() != 2 {
				t.Errorf("errors = %v and %v with %d reports, expected corruption and 2 reports", readErr, streamErr, reportCount.Load())
			}
		})
	}
}

func TestFullDiskStallsSyncAndLosesNothing(t *testing.T) {
	for _, fullPath := range []string{"store", "MANIFEST"} {
		t.Run(fullPath, func(t *testing.T) {
			memory, operations := vfs.NewCrashableMem(), drawEdits(rand.New(rand.NewPCG(1, 7)), 150, 20)
			var isFull atomic.Bool
			var refusedFlushCount atomic.Int32
			writer := storetest.OpenWriter(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				needsSpace := slices.Contains([]errorfs.OpKind{errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileWriteAt}, operation.Kind)
				if !isFull.Load() || !needsSpace || !strings.Contains(operation.Path, fullPath) {
					return nil
				}
				if !strings.Contains(operation.Path, textDirectory) {
					refusedFlushCount.Add(1)
				}
				return syscall.ENOSPC
			})))
			for i, operation := range operations[:100] {
				isFull.Store(i >= 50)
				writer.ApplyOperation(operation)
			}
			requireEqualRegisters(t, openWithOperations(t, operations[:100]), writer)
			synced := make(chan error, 1)
			go func() { synced <- writer.Sync() }()
			for refusedFlushCount.Load() < 2 && len(synced) == 0 {
				time.Sleep(10 * time.Millisecond)
			}
			if isFull.Store(false); refusedFlushCount.Load() < 2 {
				t.Fatalf("Sync returned %v on a full disk", <-synced)
			}
			require.NoError(t, <-synced)
			for _, operation := range operations[100:] {
				writer.ApplyOperation(operation)
			}
			require.NoError(t, errors.Join(collectGarbage(writer, 0), writer.Sync()))
			requireEqualRegisters(t, openWithOperations(t, operations), storetest.OpenWriter(t, memory.CrashClone(vfs.CrashCloneCfg{})))
		})
	}
}

func TestListedTextsAreReadUnlessAbsentOrRelocated(t *testing.T) {
	writer := storetest.OpenWriterOnDisk(t, storetest.TextFileBytes)
	var keys []store.HintedText
	for id := range 100 {
		_, updates := writer.ApplyOperation(newLongPut(id, 1))
		keys = append(keys, store.HintedText{Key: updates[0].Document.GetTextKey()})
	}
	writer.ApplyOperation(storetest.NewDelete("org", "d7", 2))
	require.NoError(t, writer.SweepTexts(time.Now().Add(time.Hour)))
	list, err := writer.ListTexts(keys)
	require.NoError(t, err)
	countTexts := func() (count int) {
		require.NoError(t, store.ReadListedTexts(list, func(index int, key store.TextKey, id, text []byte) error {
			if count++; key != keys[index].Key || string(id) != newLongPut(index, 1).Id || !bytes.Equal(text, newLongPut(index, 1).Content.Text) {
				t.Errorf("text %d has key %v, ID %q and %d bytes", index, key, id, len(text))
			}
			return nil
		}))
		return count
	}
	if count := countTexts(); count != 99 {
		t.Errorf("read %d texts, expected 99", count)
	}
	require.NoError(t, collectGarbage(writer, 8*24*time.Hour))
	if count := countTexts(); count >= 99 {
		t.Errorf("read %d texts after some were relocated, expected fewer than 99", count)
	}
}
