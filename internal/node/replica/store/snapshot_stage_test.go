package store_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/store"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

// openReplica returns an initialized partition that has applied operations.
func openReplica(t *testing.T, filesystem vfs.FS, operations []*pb.Operation) *storetest.Writer {
	writer := storetest.OpenWriter(t, filesystem)
	batch := writer.NewBatch(storetest.Partition)
	require.NoError(t, errors.Join(batch.SetConfiguration(&pb.Configuration{Revision: 1}), batch.Commit(writer.State), batch.Close()))
	for _, operation := range operations {
		writer.ApplyOperation(operation)
	}
	return writer
}

// stagedTransfer is a snapshot that a recipient has staged.
type stagedTransfer struct {
	*store.StagedSnapshot
	index  uint64
	stream []byte
}

// stageSnapshot stages the state of sources[0]. afterManifest runs before any text is fetched.
func stageSnapshot(t *testing.T, recipient *storetest.Writer, afterManifest func(), sources ...*storetest.Writer) (stagedTransfer, error) {
	snapshot := sources[0].NewSnapshot(storetest.Partition)
	defer func() { require.NoError(t, snapshot.Close()) }()
	snapshot.OfferTexts()
	defer snapshot.FinishTransfer(nil)
	var manifest, output bytes.Buffer
	_, err := snapshot.WriteTo(&manifest)
	require.NoError(t, err)
	header, err := store.ReadSnapshotHeader(&manifest)
	require.NoError(t, err)
	afterManifest()
	staged, err := recipient.StageSnapshot(t.Context(), storetest.Partition, header, &manifest, true, store.TextSources{
		Count: len(sources), CheckSpace: func(int64) error { return nil }, ReportProgress: func(int) {},
		Download: func(_ context.Context, source int, request *pb.CopyTextsRequest, consume func(io.Reader) error) error {
			var response bytes.Buffer
			err := sources[source].SendTexts(request, sources[source].FindOffer(request.TransferId), &response)
			return errors.Join(consume(&response), err)
		},
	}, &output)
	return stagedTransfer{staged, header.Partition.AppliedIndex, output.Bytes()}, err
}

func (s stagedTransfer) restoreOn(recipient *storetest.Writer) error {
	return recipient.RestorePartition(storetest.Partition, s.index, bytes.NewReader(s.stream))
}

func copyPartition(t *testing.T, recipient *storetest.Writer, sources ...*storetest.Writer) stagedTransfer {
	staged, err := stageSnapshot(t, recipient, func() {}, sources...)
	require.NoError(t, err)
	require.True(t, staged.IsBaseCurrent())
	require.NoError(t, staged.restoreOn(recipient))
	return staged
}

// requireEqualRows compares snapshots that contain their texts, so it covers every table.
func requireEqualRows(t *testing.T, expected, actual *storetest.Writer) {
	t.Helper()
	for _, writer := range []*storetest.Writer{expected, actual} {
		require.NoError(t, errors.Join(writer.PurgeErasures(t.Context()), writer.SweepTexts(time.Now().Add(time.Hour))))
	}
	require.True(t, bytes.Equal(writeSnapshot(t, expected).Bytes(), writeSnapshot(t, actual).Bytes()), "the snapshots differ")
}

func splitOffSuffix(t *testing.T, writer *storetest.Writer, first keyspace.Key) {
	batch, childRange := writer.NewBatch(storetest.Partition), keyspace.Range{First: first, Last: keyspace.FullRange.Last}
	writer.State.AppliedIndex++
	_, err := batch.CommitSplit(writer.State, &pb.Configuration{}, &pb.Split{ChildId: 2, ChildRange: childRange.Encode(), Clock: writer.State.Clock + 1}, true)
	require.NoError(t, errors.Join(err, batch.Close()))
}

func TestStagedSnapshotReproducesTheSenderFromAnyState(t *testing.T) {
	for seed := range uint64(12) {
		random, operations := rand.New(rand.NewPCG(seed, 5)), drawOperations(seed)
		if seed%2 == 0 {
			operations = slices.Insert(operations, random.IntN(len(operations)), newErasure("org0"))
		}
		for kind := range 3 {
			operations = slices.Insert(operations, random.IntN(len(operations)), storetest.Register{Kind: kind, Org: "org1", ID: "closed"}.NewBegin(0, 0))
		}
		sender, follower := openReplica(t, vfs.NewMem(), operations), openReplica(t, vfs.NewMem(), operations[:random.IntN(len(operations))])
		if seed%3 == 0 {
			splitOffSuffix(t, sender, keyspace.Key{OrgHash: keyspace.HashName("org1"), DocumentHash: random.Uint64()})
		}
		for name, recipient := range map[string]*storetest.Writer{
			"empty": storetest.OpenWriter(t, vfs.NewMem()), "behind": openReplica(t, vfs.NewMem(), operations[:random.IntN(len(operations))]),
			"another history": openReplica(t, vfs.NewMem(), append([]*pb.Operation{newErasure("org1")}, drawEdits(random, 50, 10)...)),
		} {
			t.Run(fmt.Sprint("seed ", seed, " ", name), func(t *testing.T) {
				copyPartition(t, recipient, sender, follower)
				requireEqualRows(t, sender, recipient)
				require.NoError(t, collectGarbage(recipient, 0))
				requireEqualRows(t, sender, recipient)
				require.Equal(t, sender.IsErased("org1", keyspace.GetOrgRange("org1").First), recipient.IsErased("org1", keyspace.GetOrgRange("org1").First))
				state, _, err := recipient.GetPartition(storetest.Partition)
				require.NoError(t, err)
				require.NoError(t, recipient.ScanDocuments(keyspace.FullRange, func(document store.Document) error {
					require.True(t, keyspace.DecodeRange(state.Range).Contains(document.Key))
					return nil
				}))
			})
		}
	}
}

func TestRecipientFetchesAndWritesOnlyWhatItHasMissed(t *testing.T) {
	var operations []*pb.Operation
	for id := range 1000 {
		operations = append(operations, newLongPut(id, 1))
	}
	filesystem := vfs.NewMem()
	sender, recipient := openReplica(t, vfs.NewMem(), operations), openReplica(t, filesystem, operations)
	missedBytes := 0
	for id := range 20 {
		put := newLongPut(id, 2)
		sender.ApplyOperation(put)
		missedBytes += put.SizeVT()
	}
	before, _ := readTextFiles(t, filesystem)
	staged := copyPartition(t, recipient, sender)
	after, _ := readTextFiles(t, filesystem)
	require.Less(t, len(after)-len(before), missedBytes)
	require.Less(t, len(staged.stream), missedBytes/2)
	requireEqualRows(t, sender, recipient)
}

func TestSenderSuppliesTextsThatAllReplicasHaveCollectedSinceItsManifest(t *testing.T) {
	operations := drawEdits(rand.New(rand.NewPCG(1, 6)), 200, 30)
	sender, follower, recipient := openReplica(t, vfs.NewMem(), operations), openReplica(t, vfs.NewMem(), operations), storetest.OpenWriter(t, vfs.NewMem())
	staged, err := stageSnapshot(t, recipient, func() {
		for _, writer := range []*storetest.Writer{sender, follower} {
			for id := range 15 {
				writer.ApplyOperation(newLongPut(id, 1000))
			}
			require.NoError(t, collectGarbage(writer, 1000*time.Hour))
		}
	}, sender, follower)
	require.NoError(t, errors.Join(err, collectGarbage(recipient, 1000*time.Hour)))
	require.NoError(t, staged.restoreOn(recipient))
	requireEqualRows(t, openReplica(t, vfs.NewMem(), operations), recipient)
}

func TestDamagedTextComesFromAnotherSourceOrStaysUnreadable(t *testing.T) {
	filesystem, operations := vfs.NewMem(), []*pb.Operation{newLongPut(1, 1), newLongPut(2, 1)}
	sender, intact := openIdleWriter(t, filesystem), openWithOperations(t, operations)
	for _, operation := range operations {
		sender.ApplyOperation(operation)
	}
	overwriteTextFiles(t, filesystem, 100, []byte("damage"))
	sender.SetFetchText(failFetch)
	recipientFilesystem := vfs.NewMem()
	recipient := openIdleWriter(t, recipientFilesystem)
	_, err := stageSnapshot(t, recipient, func() {}, sender)
	require.ErrorContains(t, err, "no replica has sent 1 of 2 texts")
	_, names := readTextFiles(t, recipientFilesystem)
	require.Empty(t, names)

	copyPartition(t, recipient, sender, intact)
	requireEqualRegisters(t, intact, recipient)

	sender.SetFetchText(func(store.TextKey, []byte) ([]byte, error) { return nil, store.ErrNoIntactCopy })
	recipient.SetFetchText(failFetch)
	copyPartition(t, recipient, sender)
	require.ErrorIs(t, readAllTexts(recipient), store.ErrTextUnreadable)
}

func TestRestoreRefusesADifferenceToAnotherState(t *testing.T) {
	operations := drawEdits(rand.New(rand.NewPCG(1, 7)), 100, 30)
	sender, recipient := openReplica(t, vfs.NewMem(), operations), openReplica(t, vfs.NewMem(), operations[:90])
	staged, err := stageSnapshot(t, recipient, func() {}, sender)
	require.NoError(t, err)
	recipient.ApplyOperation(operations[90])
	require.False(t, staged.IsBaseCurrent())
	require.ErrorIs(t, staged.restoreOn(recipient), store.ErrCorrupt)

	// Only the digest can tell this state from the base.
	impostor := openReplica(t, vfs.NewMem(), append(slices.Clone(operations[:89]), newLongPut(500, 1)))
	require.ErrorContains(t, staged.restoreOn(impostor), "digest")
}

func TestRestoreOfAStagedSnapshotIsRepeatedAfterACrashAtAnyWrite(t *testing.T) {
	for _, appliedCount := range []int{0, 120} {
		random, memory := rand.New(rand.NewPCG(1, 8)), vfs.NewCrashableMem()
		operations := slices.Insert(drawEdits(random, 200, 60), 150, newErasure("other"))
		var mutex sync.Mutex
		var crashes []vfs.FS
		isRecording := false
		filesystem := errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			mutex.Lock()
			defer mutex.Unlock()
			if isRecording && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				crashes = append(crashes, memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random}))
			}
			return nil
		}))
		setRecording := func(value bool) {
			mutex.Lock()
			defer mutex.Unlock()
			isRecording = value
		}
		sender := openReplica(t, vfs.NewMem(), operations)
		var recipient *storetest.Writer
		if appliedCount == 0 {
			recipient = storetest.OpenWriter(t, filesystem)
		} else {
			recipient = openReplica(t, filesystem, operations[:appliedCount])
		}
		staged, err := stageSnapshot(t, recipient, func() {}, sender)
		require.NoError(t, err)
		setRecording(true)
		require.NoError(t, errors.Join(staged.restoreOn(recipient), collectGarbage(recipient, 1000*time.Hour)))
		setRecording(false)
		require.Greater(t, len(crashes), 10)
		for i, crashed := range crashes {
			t.Run(fmt.Sprint("applied ", appliedCount, " crash ", i), func(t *testing.T) {
				recovered := storetest.OpenWriter(t, crashed)
				require.NoError(t, errors.Join(collectGarbage(recovered, 1000*time.Hour), staged.restoreOn(recovered)))
				recovered.DiscardStagedFiles()
				require.NoError(t, collectGarbage(recovered, 0))
				requireEqualRows(t, sender, recovered)
			})
		}
	}
}
