package store_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/load/diskspace"
	"github.com/genswitch/genswitch/internal/node/replica/store"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

// overwriteTextFiles writes data at offset of every text file.
func overwriteTextFiles(t *testing.T, filesystem vfs.FS, offset int64, data []byte) {
	_, names := readTextFiles(t, filesystem)
	for _, name := range names {
		file, err := filesystem.OpenReadWrite(filesystem.PathJoin(textDirectory, name), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.WriteAt(data, offset)
		require.NoError(t, errors.Join(err, file.Sync(), file.Close()))
	}
}

func failFetch(store.TextKey, []byte) ([]byte, error) {
	return nil, errors.New("the other replicas are down")
}

func readAllTexts(writer *storetest.Writer) error {
	return writer.ScanDocuments(keyspace.FullRange, func(document store.Document) error {
		if !document.IsLive() {
			return nil
		}
		return writer.ReadText(document.GetTextKey(), func(_, _ []byte) error { return nil })
	})
}

// openIdleWriter fails the test at any fatal error.
func TestEveryReaderRepairsDamagedTexts(t *testing.T) {
	for name, read := range map[string]func(*storetest.Writer) error{
		"read":     readAllTexts,
		"verifier": func(writer *storetest.Writer) error { return writer.VerifyAllTexts(t.Context()) },
		"snapshot": func(writer *storetest.Writer) error {
			snapshot := writer.NewSnapshot(storetest.Partition)
			_, err := snapshot.WriteTo(io.Discard)
			return errors.Join(err, snapshot.Close())
		},
		"collection": func(writer *storetest.Writer) error {
			if err := collectGarbage(writer, 8*24*time.Hour); err != nil {
				return err
			}
			return readAllTexts(writer)
		},
	} {
		t.Run(name, func(t *testing.T) {
			filesystem, operations := vfs.NewMem(), drawEdits(rand.New(rand.NewPCG(1, 9)), 150, 80)
			damaged, intact := openIdleWriter(t, filesystem), openWithOperations(t, operations)
			for _, operation := range operations {
				damaged.ApplyOperation(operation)
			}
			overwriteTextFiles(t, filesystem, 100, []byte("damage"))
			damaged.SetFetchText(failFetch)
			err := read(damaged)
			require.ErrorIs(t, err, store.ErrTextUnreadable)
			require.True(t, apierror.HasCode(err, apierror.ReplicaNotReady) && !store.IsCorruption(err), err)

			damaged.SetFetchText(func(_ store.TextKey, key []byte) ([]byte, error) { return intact.ReadLocalRecord(key) })
			require.NoError(t, read(damaged))
			damaged.SetFetchText(failFetch)
			require.NoError(t, readAllTexts(damaged))
			requireEqualRegisters(t, intact, damaged)
		})
	}
}

func TestDamagedVersionOfTextFileIsHarmless(t *testing.T) {
	const versionOffset = 7
	original := vfs.NewCrashableMem()
	writer := storetest.OpenWriter(t, original)
	writer.ApplyOperation(newLongPut(1, 1))
	require.NoError(t, writer.Sync())
	for _, version := range []byte{0, 2, 3, 5, 9, 0x11, 0x21, 0x41, 0x71, 0x81, 0xff} {
		filesystem := original.CrashClone(vfs.CrashCloneCfg{})
		overwriteTextFiles(t, filesystem, versionOffset, []byte{version})
		require.NoError(t, readAllTexts(storetest.OpenWriter(t, filesystem)))
	}
}

func TestLaterStoreVersionIsRefusedWithoutCountingAsDamage(t *testing.T) {
	filesystem := vfs.NewCrashableMem()
	writer := openIdleWriter(t, filesystem)
	require.NoError(t, errors.Join(writer.SetFormatVersion(6), writer.Sync()))
	_, err := store.Open(store.Config{FS: filesystem.CrashClone(vfs.CrashCloneCfg{}), Directory: "store", Logger: slog.New(slog.DiscardHandler)})
	require.ErrorContains(t, err, "format version")
	require.False(t, store.IsCorruption(err))
}

func TestMissingFormatMarkerIsCorruption(t *testing.T) {
	directory := createFlushedStore(t)
	paths, err := filepath.Glob(filepath.Join(directory, "marker.format-version.*"))
	require.NoError(t, err)
	require.NoError(t, os.Remove(paths[0]))
	err = readWholeStore(directory)
	require.True(t, store.IsCorruption(err), err)
}

// The first record of a manifest lists the tables, and the second has the last sequence number. No sync count marker exists before the first Sync.
func TestManifestWithoutLastSequenceNumberIsCorruption(t *testing.T) {
	directory := createFlushedStore(t)
	require.NoError(t, readWholeStore(directory))
	markers, err := filepath.Glob(filepath.Join(directory, "marker.sync-count.*"))
	require.NoError(t, errors.Join(err, os.Remove(markers[0])))
	paths, err := filepath.Glob(filepath.Join(directory, "MANIFEST-*"))
	require.NoError(t, err)
	manifest, err := os.ReadFile(paths[len(paths)-1])
	require.NoError(t, err)
	const recordHeaderBytes = 7
	firstRecordBytes := recordHeaderBytes + binary.LittleEndian.Uint16(manifest[4:])
	require.NoError(t, os.WriteFile(paths[len(paths)-1], manifest[:firstRecordBytes], 0o600))
	err = readWholeStore(directory)
	require.True(t, store.IsCorruption(err), err)
}

// textQuotaFS reports the space that the text files leave of capacityBytes.
type textQuotaFS struct {
	vfs.FS
	capacityBytes int64
}

func (f *textQuotaFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	availableBytes := f.capacityBytes
	names, err := f.List(textDirectory)
	for _, name := range names {
		if info, err := f.Stat(f.PathJoin(textDirectory, name)); err == nil {
			availableBytes -= info.Size()
		}
	}
	return vfs.DiskUsage{AvailBytes: uint64(availableBytes), TotalBytes: 1 << 30}, err
}

func TestRestoreFreesPreviousTextsInsteadOfUsingTheReserve(t *testing.T) {
	const reserveBytes, textCount, textBytes = 256 << 20, 16, 1 << 20
	filesystem := &textQuotaFS{vfs.NewMem(), reserveBytes + textCount*textBytes*3/2}
	writer, text, random := openIdleWriter(t, filesystem), make([]byte, textBytes), rand.NewChaCha8([32]byte{})
	for index := range textCount {
		_, _ = random.Read(text) // It cannot fail.
		writer.ApplyOperation(storetest.NewPut("org", fmt.Sprint(index), 1, string(text), nil))
	}
	require.NoError(t, writer.RestorePartition(storetest.Partition, 100, writeSnapshot(t, writer)))
	usage, err := filesystem.GetDiskUsage("")
	require.NoError(t, errors.Join(err, readAllTexts(writer)))
	require.Greater(t, usage.AvailBytes, uint64(reserveBytes))
}

func TestScrubUsesOverHalfOfTheFreeSpaceForOneFile(t *testing.T) {
	const fileBytes = 64 << 20
	usage := diskspace.Usage{AvailableBytes: 100 << 20, TotalBytes: 1 << 30}
	require.EqualValues(t, 50<<20, store.ComputeSpareBytes(usage, fileBytes, false))
	require.EqualValues(t, 68<<20, store.ComputeSpareBytes(usage, fileBytes, true), "an eighth of the reserve stays free")
	usage.AvailableBytes = 600 << 20
	require.EqualValues(t, 300<<20, store.ComputeSpareBytes(usage, fileBytes, true))
}

func TestUnreadableTextBlocksNeitherCollectionOfOtherFilesNorScrub(t *testing.T) {
	filesystem := vfs.NewMem()
	writer := openIdleWriter(t, filesystem)
	writer.SetFetchText(failFetch)
	writer.ApplyOperation(newLongPut(1, 1))
	overwriteTextFiles(t, filesystem, 100, []byte("damage"))
	for index := range 16 {
		writer.ApplyOperation(storetest.NewPut("erased", fmt.Sprint(index), 1, erasedMarker, nil))
		writer.ApplyOperation(newLongPut(2+index, 1))
	}
	_, oldNames := readTextFiles(t, filesystem)
	require.Greater(t, len(oldNames), 2)
	eraseAndSweep(t, writer, "erased")

	_, err := writer.CollectTexts(t.Context(), time.Now().Add(8*24*time.Hour))
	require.ErrorIs(t, err, store.ErrTextUnreadable)
	_, names := readTextFiles(t, filesystem)
	require.Contains(t, names, oldNames[0])
	require.NotSubset(t, names, oldNames)

	require.NoError(t, writer.ScrubFiles(t.Context()))
	require.Empty(t, findFilesWithMarker(t, filesystem))
	require.ErrorIs(t, readAllTexts(writer), store.ErrTextUnreadable)
	writer.ApplyOperation(newLongPut(1, 2))
	require.NoError(t, readAllTexts(writer))
}

func TestTextsBeyondTheEndOfATruncatedFileHideNoErasedText(t *testing.T) {
	filesystem, kept := vfs.NewMem(), newLongPut(1, 1)
	writer := openIdleWriter(t, filesystem)
	writer.ApplyOperation(storetest.NewPut("erased", "d", 1, erasedMarker, nil))
	writer.ApplyOperation(kept)
	require.NoError(t, writer.Sync())
	content, names := readTextFiles(t, filesystem)
	truncated := vfs.NewMem()
	_, err := vfs.Clone(filesystem, truncated, "store", "store")
	require.NoError(t, err)
	file, err := truncated.Create(truncated.PathJoin(textDirectory, names[0]), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(content[:len(content)-300])
	require.NoError(t, errors.Join(err, file.Close()))

	damaged := openIdleWriter(t, truncated)
	damaged.SetFetchText(func(_ store.TextKey, key []byte) ([]byte, error) { return writer.ReadLocalRecord(key) })
	require.NotEmpty(t, findFilesWithMarker(t, truncated))
	eraseAndSweep(t, damaged, "erased")
	require.NoError(t, damaged.ScrubFiles(t.Context()))
	require.Empty(t, findFilesWithMarker(t, truncated))
	damaged.SetFetchText(failFetch)
	require.NoError(t, readAllTexts(damaged))
}

func TestSnapshotOmitsOnlyATextWithoutAnIntactCopy(t *testing.T) {
	filesystem, operations := vfs.NewMem(), []*pb.Operation{newLongPut(1, 1), newLongPut(2, 1)}
	sender, intact, recipient := openIdleWriter(t, filesystem), openWithOperations(t, operations), openIdleWriter(t, vfs.NewMem())
	for _, operation := range operations {
		sender.ApplyOperation(operation)
	}
	overwriteTextFiles(t, filesystem, 100, []byte("damage"))
	var stream bytes.Buffer
	writeSnapshot := func(fetchError error) error {
		stream.Reset()
		sender.SetFetchText(func(store.TextKey, []byte) ([]byte, error) { return nil, fetchError })
		snapshot := sender.NewSnapshot(storetest.Partition)
		_, err := snapshot.WriteTo(&stream)
		return errors.Join(err, snapshot.Close())
	}
	require.ErrorIs(t, writeSnapshot(context.DeadlineExceeded), store.ErrTextUnreadable)
	require.NoError(t, writeSnapshot(store.ErrNoIntactCopy))
	require.NoError(t, recipient.RestorePartition(storetest.Partition, 2, &stream))

	recipient.SetFetchText(failFetch)
	require.ErrorIs(t, readAllTexts(recipient), store.ErrTextUnreadable)
	require.NoError(t, recipient.ScrubFiles(t.Context()))
	fetchCount := 0
	recipient.SetFetchText(func(_ store.TextKey, key []byte) ([]byte, error) {
		_, err := recipient.ReadLocalRecord(key)
		require.ErrorIs(t, err, store.ErrCorrupt, "the recipient must not supply the omitted text")
		fetchCount++
		return intact.ReadLocalRecord(key)
	})
	require.NoError(t, readAllTexts(recipient))
	require.Equal(t, 1, fetchCount)
	requireEqualRegisters(t, intact, recipient)
}

func TestOfferedTextRepairsOnlyAStoredUnreadableText(t *testing.T) {
	for name, detectDamage := range map[string]func(*storetest.Writer) *storetest.Writer{
		"read": func(damaged *storetest.Writer) *storetest.Writer {
			require.ErrorIs(t, readAllTexts(damaged), store.ErrTextUnreadable)
			return damaged
		},
		"omission from a snapshot": func(damaged *storetest.Writer) *storetest.Writer {
			recipient := openIdleWriter(t, vfs.NewMem())
			require.NoError(t, recipient.RestorePartition(storetest.Partition, 2, writeSnapshot(t, damaged)))
			return recipient
		},
	} {
		for _, isErased := range []bool{false, true} {
			filesystem, operations := vfs.NewMem(), []*pb.Operation{storetest.NewPut("erased", "d", 1, erasedMarker, nil)}
			damaged, intact := openIdleWriter(t, filesystem), openWithOperations(t, operations)
			damaged.ApplyOperation(operations[0])
			content, _ := readTextFiles(t, filesystem)
			overwriteTextFiles(t, filesystem, int64(len(content)-6), []byte("damage"))
			damaged.SetFetchText(func(store.TextKey, []byte) ([]byte, error) { return nil, store.ErrNoIntactCopy })
			writer := detectDamage(damaged)
			writer.SetFetchText(failFetch)
			listKeys := func(keys keyspace.Range) [][]byte {
				listed, err := writer.ListUnreadableTexts(keys)
				require.NoError(t, err)
				return listed.Keys
			}
			keys := listKeys(keyspace.FullRange)
			require.Len(t, keys, 1, name)
			require.Empty(t, listKeys(keyspace.GetOrgRange("other")), name)
			record, err := intact.ReadLocalRecord(keys[0])
			require.NoError(t, err)
			if isErased {
				eraseAndSweep(t, writer, "erased")
			}
			require.NoError(t, writer.RepairTexts([]*pb.StoredText{{Key: keys[0], Record: record}}))
			require.NoError(t, writer.RepairTexts([]*pb.StoredText{{Key: keys[0], Record: []byte("another record")}}))
			require.Empty(t, listKeys(keyspace.FullRange), name)
			repaired, err := writer.ReadLocalRecord(keys[0])
			if isErased {
				require.ErrorIs(t, err, store.ErrTextNotFound, name)
			} else {
				require.Equal(t, record, repaired, name)
			}
		}
	}
}

// openIdleWriter fails the test at any fatal error.
func TestMissingTextFileIsDamageOfItsTexts(t *testing.T) {
	filesystem, intact := vfs.NewCrashableMem(), openIdleWriter(t, vfs.NewMem())
	writer := openIdleWriter(t, filesystem)
	for index := range 16 {
		for _, applied := range []*storetest.Writer{writer, intact} {
			applied.ApplyOperation(newLongPut(1+index, 1))
			applied.ApplyOperation(storetest.NewPut("erased", fmt.Sprint(index), 1, erasedMarker, nil))
		}
	}
	require.NoError(t, writer.Sync())
	filesystem = filesystem.CrashClone(vfs.CrashCloneCfg{})
	_, names := readTextFiles(t, filesystem)
	require.NoError(t, filesystem.Remove(filesystem.PathJoin(textDirectory, names[0])))

	damaged := openIdleWriter(t, filesystem)
	damaged.SetFetchText(func(_ store.TextKey, key []byte) ([]byte, error) {
		_, err := damaged.ReadLocalRecord(key)
		require.ErrorIs(t, err, store.ErrCorrupt)
		return nil, store.ErrNoIntactCopy
	})
	eraseAndSweep(t, damaged, "erased")
	require.NoError(t, damaged.ScrubFiles(t.Context()))
	require.Empty(t, findFilesWithMarker(t, filesystem))
	require.ErrorIs(t, readAllTexts(damaged), store.ErrNoIntactCopy)
	damaged.SetFetchText(func(_ store.TextKey, key []byte) ([]byte, error) { return intact.ReadLocalRecord(key) })
	require.NoError(t, damaged.VerifyAllTexts(t.Context()))
	damaged.SetFetchText(failFetch)
	require.NoError(t, readAllTexts(damaged))
}

func TestTextSourceReadsWithoutWriting(t *testing.T) {
	filesystem := vfs.NewCrashableMem()
	writer := openIdleWriter(t, filesystem)
	writer.ApplyOperation(newLongPut(1, 1))
	require.NoError(t, writer.Sync())
	source, err := store.OpenTextSource(errorfs.Wrap(filesystem.CrashClone(vfs.CrashCloneCfg{}), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate || operation.Kind == errorfs.OpFileWrite {
			t.Errorf("operation %v on %s needs disk space", operation.Kind, operation.Path)
		}
		return nil
	})), "store", slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	overwriteTextFiles(t, filesystem, 100, []byte("damage"))
	writer.SetFetchText(func(_ store.TextKey, key []byte) ([]byte, error) { return source.ReadLocalRecord(key) })
	require.NoError(t, errors.Join(readAllTexts(writer), source.Close()))
}

func TestUnreadableTextIsListedAfterARestart(t *testing.T) {
	filesystem, put := vfs.NewCrashableMem(), newLongPut(1, 1)
	writer := storetest.OpenWriter(t, filesystem)
	writer.SetFetchText(failFetch)
	writer.ApplyOperation(put)
	require.NoError(t, writer.Sync())
	overwriteTextFiles(t, filesystem, 100, []byte("damage"))
	require.ErrorIs(t, readAllTexts(writer), store.ErrTextUnreadable)
	require.Eventually(t, func() bool {
		reopened, err := store.Open(store.Config{FS: filesystem.CrashClone(vfs.CrashCloneCfg{}), Directory: "store", Logger: slog.New(slog.DiscardHandler)})
		require.NoError(t, err)
		listed, err := reopened.ListUnreadableTexts(keyspace.FullRange)
		require.NoError(t, errors.Join(err, reopened.Close()))
		return len(listed.Digests) == 1 && bytes.Equal(listed.Digests[0], put.Content.TextDigest)
	}, time.Minute, 200*time.Millisecond)
}
