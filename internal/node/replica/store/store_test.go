package store_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/iotest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/store"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

// describeRegisters lists every register's value, without timestamps.
func describeRegisters(t *testing.T, writer *storetest.Writer) (lines []string) {
	t.Helper()
	require.NoError(t, writer.ScanDocuments(keyspace.FullRange, func(document store.Document) (err error) {
		var put *pb.Operation
		if document.IsLive() {
			put, err = writer.BuildPut(document)
		}
		lines = append(lines, fmt.Sprintf("%q %q %d %q %q %d %q %q", document.Org, document.ID, document.Version, put.GetContent().GetText(), document.Attributes,
			document.Acl.GetVersion(), document.Acl.GetAllow(), document.Acl.GetDeny()))
		return err
	}))
	require.NoError(t, writer.ScanMemberships(keyspace.FullRange, func(m store.Membership) {
		lines = append(lines, fmt.Sprint(m.Org, m.Group, m.Principal, m.Version, m.Removed))
	}))
	return lines
}

func requireEqualRegisters(t *testing.T, expected, actual *storetest.Writer) {
	t.Helper()
	expectedLines, actualLines := describeRegisters(t, expected), describeRegisters(t, actual)
	if len(expectedLines) == 0 || !slices.Equal(expectedLines, actualLines) {
		t.Fatalf("registers = %q, expected %q", actualLines, expectedLines)
	}
}

func drawOperations(seed uint64) []*pb.Operation {
	random := rand.New(rand.NewPCG(seed, 0))
	operations := make([]*pb.Operation, 400)
	for i := range operations {
		operations[i] = storetest.DrawOperation(random, 20, 8)
	}
	return operations
}

func openWithOperations(t *testing.T, operations []*pb.Operation) *storetest.Writer {
	t.Helper()
	writer := storetest.OpenWriter(t, vfs.NewMem())
	for _, operation := range operations {
		writer.ApplyOperation(operation)
	}
	return writer
}

func TestOutcomesFollowTheVersionRules(t *testing.T) {
	const applied, duplicate, superseded, conflict = pb.Outcome_OUTCOME_APPLIED, pb.Outcome_OUTCOME_DUPLICATE, pb.Outcome_OUTCOME_SUPERSEDED, pb.Outcome_OUTCOME_VERSION_CONFLICT
	newACL := func(version int64, principal string) *pb.ACL {
		return &pb.ACL{Version: version, Allow: []string{principal}}
	}
	writer := storetest.OpenWriter(t, vfs.NewMem())
	for i, step := range []struct {
		operation           *pb.Operation
		outcome, aclOutcome pb.Outcome
		version             int64
	}{
		{storetest.NewPut("o", "d", 5, "a", newACL(2, "user:a")), applied, applied, 5},
		{storetest.NewPut("o", "d", 5, "a", newACL(2, "user:a")), duplicate, duplicate, 5},
		{storetest.NewPut("o", "d", 5, "b", newACL(9, "user:b")), conflict, 0, 5},
		{storetest.NewPut("o", "d", 9, "b", newACL(2, "user:b")), conflict, conflict, 5},
		{storetest.NewPut("o", "d", 4, "b", newACL(3, "user:b")), superseded, applied, 5},
		{storetest.NewPut("o", "d", 6, "b", newACL(2, "user:a")), applied, superseded, 6},
		{storetest.NewDelete("o", "d", 6), applied, 0, 6},
		{storetest.NewDelete("o", "d", 6), duplicate, 0, 6},
		{storetest.NewPut("o", "d", 6, "b", nil), superseded, 0, 6},
		{storetest.NewPut("o", "d", 7, "b", newACL(3, "user:b")), applied, duplicate, 7},
		{storetest.NewMembership("o", "g", "user:a", 3, false), applied, 0, 3},
		{storetest.NewMembership("o", "g", "user:a", 3, true), superseded, 0, 3},
		{storetest.NewMembership("o", "g", "user:a", 4, true), applied, 0, 4},
		{storetest.NewMembership("o", "g", "user:a", 4, true), duplicate, 0, 4},
	} {
		if result, _ := writer.ApplyOperation(step.operation); result.Outcome != step.outcome || result.AclOutcome != step.aclOutcome || result.Version != step.version {
			t.Errorf("step %d: result = %v, expected %v, %v and version %d", i, result, step.outcome, step.aclOutcome, step.version)
		}
	}
}

func TestRegistersDoNotDependOnArrivalOrder(t *testing.T) {
	for seed := range uint64(5) {
		operations := drawOperations(seed)
		expected := openWithOperations(t, operations)
		reordered := append(slices.Clone(operations), operations[:100]...)
		rand.New(rand.NewPCG(seed, 1)).Shuffle(len(reordered), func(i, j int) { reordered[i], reordered[j] = reordered[j], reordered[i] })
		requireEqualRegisters(t, expected, openWithOperations(t, reordered))
	}
}

func TestChangesReproduceTheRegisters(t *testing.T) {
	source, target := openWithOperations(t, drawOperations(1)), storetest.OpenWriter(t, vfs.NewMem())
	snapshot := source.NewSnapshot(storetest.Partition)
	for scanned := uint64(0); scanned < source.State.Clock; {
		page, err := snapshot.ReadChanges(&pb.ReadChangesRequest{FirstTimestamp: scanned + 1, LastTimestamp: math.MaxUint64, Limit: 7, MaxBytes: 300})
		require.NoError(t, err)
		for _, change := range page.Changes {
			if change.Timestamp <= scanned {
				t.Fatalf("change timestamp %d is not after %d", change.Timestamp, scanned)
			}
			scanned = change.Timestamp
			target.ApplyOperation(change.Operation)
		}
		scanned = page.ScannedTimestamp
	}
	require.NoError(t, snapshot.Close())
	requireEqualRegisters(t, source, target)
}

func TestRestoreReplacesThePartitionEvenAfterAnInterruptedOne(t *testing.T) {
	source, target := openWithOperations(t, drawOperations(1)), openWithOperations(t, drawOperations(2))
	var stream bytes.Buffer
	snapshot := source.NewSnapshot(storetest.Partition)
	_, err := snapshot.WriteTo(&stream)
	require.NoError(t, errors.Join(err, snapshot.Close()))
	if err := target.RestorePartition(storetest.Partition, 400, bytes.NewReader(stream.Bytes()[:stream.Len()/2])); err == nil {
		t.Fatal("a truncated snapshot was restored")
	}
	if state, _, _ := target.GetPartition(storetest.Partition); state.AppliedIndex != 0 {
		t.Fatalf("applied index after an interrupted restore = %d, expected 0", state.AppliedIndex)
	}
	require.NoError(t, target.RestorePartition(storetest.Partition, 400, &stream))
	require.NoError(t, target.SweepTexts(time.Now().Add(time.Hour)))
	requireEqualRegisters(t, source, target)
}

func TestCrashRewindsToAPrefixAtOrPastTheLastSync(t *testing.T) {
	for seed := range uint64(8) {
		random, filesystem, operations := rand.New(rand.NewPCG(seed, 2)), vfs.NewCrashableMem(), drawOperations(seed)
		writer, syncedCount := storetest.OpenWriter(t, filesystem), 0
		for i, operation := range operations {
			writer.ApplyOperation(operation)
			if random.IntN(80) == 0 {
				require.NoError(t, errors.Join(writer.SweepTexts(time.Now()), writer.Sync()))
				syncedCount = i + 1
			}
		}
		recovered := storetest.OpenWriter(t, filesystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: random.IntN(100), RNG: random}))
		if recovered.State.AppliedIndex < uint64(syncedCount) {
			t.Fatalf("seed %d: applied index = %d, expected at least %d", seed, recovered.State.AppliedIndex, syncedCount)
		}
		requireEqualRegisters(t, openWithOperations(t, operations[:recovered.State.AppliedIndex]), recovered)
	}
}

func TestSupersededTextIsReadableUntilItIsSwept(t *testing.T) {
	writer := storetest.OpenWriter(t, vfs.NewMem())
	_, updates := writer.ApplyOperation(storetest.NewPut("o", "d", 1, "old", nil))
	readOldText := func() error {
		return writer.ReadText(updates[0].Document.GetTextKey(), func(_, _ []byte) error { return nil })
	}
	writer.ApplyOperation(storetest.NewPut("o", "d", 2, "new", nil))
	require.NoError(t, errors.Join(writer.SweepTexts(time.Now().Add(-time.Hour)), readOldText(), writer.SweepTexts(time.Now().Add(time.Hour))))
	if err := readOldText(); !errors.Is(err, store.ErrTextNotFound) {
		t.Fatalf("error = %v, expected ErrTextNotFound", err)
	}
}

// sweepingReader sweeps all superseded texts before each read.
type sweepingReader struct {
	io.Reader
	target *storetest.Writer
}

func (r sweepingReader) Read(data []byte) (int, error) {
	if err := r.target.SweepTexts(time.Now().Add(time.Hour)); err != nil {
		return 0, err
	}
	return r.Reader.Read(data)
}

func TestSweepDuringRestoreLeaksNoText(t *testing.T) {
	source := openWithOperations(t, []*pb.Operation{storetest.NewPut("o", "d", 1, "secret", nil)})
	document, err := source.GetDocument("o", "d")
	require.NoError(t, err)
	source.ApplyOperation(storetest.NewDelete("o", "d", 2))
	target := storetest.OpenWriter(t, vfs.NewMem())
	stream := sweepingReader{iotest.OneByteReader(writeSnapshot(t, source)), target}
	require.NoError(t, target.RestorePartition(storetest.Partition, 9, stream))
	require.NoError(t, target.SweepTexts(time.Now().Add(time.Hour)))
	if err := target.ReadText(document.GetTextKey(), func(_, _ []byte) error { return nil }); !errors.Is(err, store.ErrTextNotFound) {
		t.Fatalf("error for the deleted text is %v, expected %v", err, store.ErrTextNotFound)
	}
}
