package store_test

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/store"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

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
		if recordVersion > intervalRecordVersion {
			// Replicas neither store nor compare LostVersion.
			result.LostVersion = 0
		}
		require.NoError(t, addMessage(result))
	}
	require.Len(t, outcomes, outcomeCount)
	require.NoError(t, writer.ScanDocuments(keyspace.FullRange, func(document store.Document) error { return addMessage(document) }))
	require.NoError(t, writer.ScanMemberships(keyspace.FullRange, func(membership store.Membership) { require.NoError(t, addMessage(membership)) }))
	for _, change := range readPartitionChanges(t, writer.Store, storetest.Partition) {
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

func TestRecordsOfVersion2MergePastWritesAcrossUnits(t *testing.T) {
	for recordVersion, expectedVersion := range map[uint32]int64{2: hugeVersion / 1000, store.RecordFormatVersion: 7} {
		target := newCopyFactory(t, contentKind)()
		target.runWithRecordVersion(recordVersion, func() { target.writeVersions(7, hugeVersion/1000, hugeVersion, hugeVersion*1000, hugeVersion*1e6) })
		require.Equal(t, expectedVersion, target.readHighestValue().PastWrites[0].Version)
	}
}
