package legacy_test

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/store"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

const hugeVersion = 1767225600000

func drawElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

// drawLegacyOperation returns a write, attribute update, repair, reset or replayed change.
func drawLegacyOperation(random *rand.Rand, step int64) *pb.Operation {
	target := storetest.Register{Kind: random.IntN(3), Org: "org", ID: fmt.Sprint(step/200, random.IntN(2))}
	operation, repair := target.NewWrite(1+random.Int64N(12)), &pb.Repair{Count: 1 + random.Int64N(1+step%200/20), MaxVersion: random.Int64N(12)}
	switch random.IntN(8) {
	case 0, 1, 2:
		version := 1 + random.Int64N(8)
		operation = target.NewWrite(version)
		operation.Version, operation.StuckVersion = version, 9+random.Int64N(4)
		return operation
	case 3:
		operation = storetest.NewAttributeUpdate(target.Org, target.ID, 1+random.Int64N(12))
		operation.Content.Attributes = fmt.Append(nil, operation.Version+random.Int64N(2))
	case 4:
		kind := pb.OperationKind_OPERATION_KIND_RESET_CONTENT + pb.OperationKind(target.Kind)
		operation = &pb.Operation{Kind: kind, Org: target.Org, Id: target.ID, Principal: operation.Principal, Version: repair.Count}
	case 5:
		if operation.Content != nil {
			operation.Acl, operation.AclRepair = storetest.Register{Kind: 1}.NewWrite(1+random.Int64N(12)).Acl, repair
		}
	}
	if random.IntN(3) == 0 {
		operation.FeedTimestamp = 1 + random.Uint64N(30_000)
	}
	if random.IntN(4) == 0 {
		operation.Repair = repair
	}
	return operation
}

// The expected digest is what commit 6ac343d, the last one with record format version 1, computes for the same records.
func TestRecordsOfVersions0And1KeepTheirOutcomes(t *testing.T) {
	require.Equal(t, "clock=25204 digest=d50f38f016ec02708c54ddc7e1a57146", digestRecords(t, 5, func(random *rand.Rand, step int64) (uint32, *pb.Operation) {
		return uint32(min(step%400/100, 1)), drawLegacyOperation(random, step)
	}))
}

// digestRecords applies 10,000 seeded records, and returns a digest of their results and of the store.
func digestRecords(t *testing.T, outcomeCount int, drawRecord func(random *rand.Rand, step int64) (recordVersion uint32, _ *pb.Operation)) string {
	writer, random, digest := storetest.OpenWriter(t, vfs.NewMem()), rand.New(rand.NewPCG(1, 1)), sha256.New()
	addMessage := func(message interface{ MarshalVT() ([]byte, error) }) error {
		encoded, err := message.MarshalVT()
		digest.Write(encoded)
		return err
	}
	outcomes := map[pb.Outcome]bool{}
	writer.KeepsLossReports = false
	for step := range int64(10_000) {
		recordVersion, operation := drawRecord(random, step)
		writer.RecordVersion = recordVersion
		result, _ := writer.ApplyOperation(operation)
		outcomes[result.Outcome] = true
		if recordVersion > 2 {
			// Replicas neither store nor compare LostVersion.
			result.LostVersion = 0
		}
		require.NoError(t, addMessage(result))
	}
	require.Len(t, outcomes, outcomeCount)
	require.NoError(t, writer.ScanDocuments(keyspace.FullRange, func(document store.Document) error { return addMessage(document) }))
	require.NoError(t, writer.ScanMemberships(keyspace.FullRange, func(membership store.Membership) { require.NoError(t, addMessage(membership)) }))
	snapshot := writer.NewSnapshot(storetest.Partition)
	feed, err := snapshot.ReadChanges(&pb.ReadChangesRequest{LastTimestamp: math.MaxUint64, Limit: math.MaxInt32, MaxBytes: math.MaxInt32})
	require.NoError(t, errors.Join(err, snapshot.Close()))
	for _, change := range feed.Changes {
		digest.Write(fmt.Append(nil, change.Timestamp, change.Operation.Kind, change.Operation.Version))
	}
	return fmt.Sprintf("clock=%d digest=%.16x", writer.State.Clock, digest.Sum(nil))
}

// drawIntervalOperation extends drawLegacyOperation with the fields of record version 2, and with implausible versions.
func drawIntervalOperation(random *rand.Rand, step int64) *pb.Operation {
	operation := drawLegacyOperation(random, step)
	switch {
	case random.IntN(2) == 0:
	case operation.StuckVersion != 0:
		operation.MinStuckVersion = drawElement(random, operation.Version, 9, operation.StuckVersion)
	case operation.Repair != nil:
		operation.Repair.Intervals = []*pb.RepairInterval{{Count: operation.Repair.Count, MinStuckVersion: 9, StuckVersion: hugeVersion + 12, MinUnknownVersion: random.Int64N(5)}}
	default:
		operation.DeletedVersion, operation.EmptyAclVersion = operation.Version/2, operation.Acl.GetVersion()/2
	}
	versions := []*int64{&operation.Version, &operation.StuckVersion, &operation.MinStuckVersion}
	if operation.Acl != nil {
		versions = append(versions, &operation.Acl.Version)
	}
	for _, version := range versions {
		if *version > 10 {
			*version += hugeVersion
		}
	}
	return operation
}

// The expected digest is what commit 954f6d7, the last one with record format version 2, computes for the same records.
func TestRecordsOfVersion2KeepTheirOutcomes(t *testing.T) {
	require.Equal(t, "clock=38597 digest=fbeada248b39f625755a91c467678822", digestRecords(t, 6, func(random *rand.Rand, step int64) (uint32, *pb.Operation) {
		if recordVersion := uint32(step % 200 / 20); recordVersion < 2 {
			return recordVersion, drawLegacyOperation(random, step)
		}
		return 2, drawIntervalOperation(random, step+drawElement[int64](random, 0, 20_000))
	}))
}

// The expected digest is what commit cf48923 computes for the same records.
func TestRecordsOfVersion3KeepTheirOutcomes(t *testing.T) {
	require.Equal(t, "clock=41800 digest=f19ffdd48a5af03f48a2666723d26f06", digestRecords(t, 6, func(random *rand.Rand, step int64) (uint32, *pb.Operation) {
		return 3, drawIntervalOperation(random, step)
	}))
}

// The expected digest is what commit a47f7d4, the last one with record format version 3, computes for the same records. It
// covers every row of the store: registers, resets, positions, detached ACLs and texts.
func TestRecordsWithSeveralOperationsKeepTheirRows(t *testing.T) {
	writer, random, digest := storetest.OpenWriter(t, vfs.NewMem()), rand.New(rand.NewPCG(2, 1)), sha256.New()
	outcomes := map[pb.Outcome]bool{}
	for step := int64(0); step < 20_000; step += 4 {
		batch := writer.NewBatch(storetest.Partition)
		// Each 200 steps have their own registers, so that no register gets a lower record version after a higher one.
		batch.RecordVersion, batch.KeepsLossReports = uint32(min(step%200/30, 3)), step%200 > 120
		batch.FenceTimestamp = drawElement(random, 0, writer.State.Clock)
		for range 1 + random.IntN(6) {
			operation := drawIntervalOperation(random, step)
			if operation.Acl.GetVersion()%4 == 1 {
				operation.Acl.Deny = []string{strings.Repeat("x", 5000)}
			}
			if random.IntN(4) == 0 {
				operation.PastWrites = []*pb.PastWrite{{Version: 4, MinVersion: 2, IsRemoval: random.IntN(2) == 0}}
			}
			if operation.Repair != nil {
				operation.Repair.OriginalTimestamp = random.Uint64N(3)
			}
			writer.State.Clock += uint64(batch.CountPositions(operation))
			result, err := batch.ApplyOperation(operation, keyspace.Timestamp(writer.State.Clock))
			require.NoError(t, err)
			outcomes[result.Outcome] = true
			digest.Write(fmt.Append(nil, int(result.Outcome), int(result.AclOutcome), result.Version, result.Timestamp))
		}
		require.NoError(t, errors.Join(batch.Commit(writer.State), batch.Close()))
	}
	require.Len(t, outcomes, 7)
	// The store also sweeps in the background. A text that lacks its garbage key remains, and changes the digest.
	require.NoError(t, writer.SweepTexts(time.Now().Add(time.Hour)))
	var rows bytes.Buffer
	snapshot := writer.NewSnapshot(storetest.Partition)
	_, err := snapshot.WriteTo(&rows)
	require.NoError(t, errors.Join(err, snapshot.Close()))
	_, err = store.ReadSnapshotHeader(&rows)
	require.NoError(t, err)
	digest.Write(rows.Bytes())
	require.Equal(t, "clock=62572 digest=ae9e0c8fde7ea82084a10bed9a6ef49e", fmt.Sprintf("clock=%d digest=%.16x", writer.State.Clock, digest.Sum(nil)))
}

func TestRepairOfAnOldRecordFencesItsMistake(t *testing.T) {
	for kind := range 3 {
		writer, target := storetest.OpenWriter(t, vfs.NewMem()), storetest.Register{Kind: kind, Org: "org", ID: "d"}
		repair := target.NewWrite(7)
		repair.Version, repair.StuckVersion = 7, hugeVersion+1
		writer.RecordVersion = 3
		writer.ApplyOperation(target.NewWrite(repair.StuckVersion))
		writer.ApplyOperation(repair)
		writer.RecordVersion = store.RecordFormatVersion
		correct, _ := writer.ApplyOperation(target.NewWrite(8))
		mistake, _ := writer.ApplyOperation(target.NewWrite(repair.StuckVersion))
		require.Equal(t, []pb.Outcome{pb.Outcome_OUTCOME_APPLIED, pb.Outcome_OUTCOME_FENCED}, []pb.Outcome{correct.Outcome, mistake.Outcome}, "kind %d", kind)
	}
}

func TestRepeatedMistakeOfAnOldRecordClosesNothing(t *testing.T) {
	for kind := range 3 {
		for _, mistakenVersion := range []int64{hugeVersion, hugeVersion + 1, hugeVersion + 2} {
			for recordVersion, expectsHash := range map[uint32]bool{4: false, store.RecordFormatVersion: true} {
				writer, target := storetest.OpenWriter(t, vfs.NewMem()), storetest.Register{Kind: kind, Org: "org", ID: "d"}
				repair := target.NewWrite(7)
				repair.Version, repair.StuckVersion = 7, mistakenVersion
				writer.RecordVersion = 3
				writer.ApplyOperation(target.NewWrite(mistakenVersion))
				writer.ApplyOperation(repair)
				writer.RecordVersion = recordVersion
				writer.ApplyOperation(target.NewWrite(8))
				writer.RecordVersion = store.RecordFormatVersion
				result, _ := writer.ApplyOperation(target.NewWrite(mistakenVersion))
				require.Equal(t, pb.Outcome_OUTCOME_FENCED, result.Outcome)
				require.Equal(t, expectsHash, !result.IsClosed && result.RefusedVersions == nil, "kind %d, version %d, record version %d", kind, mistakenVersion, recordVersion)
			}
		}
	}
}
