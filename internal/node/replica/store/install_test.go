package store_test

import (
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
	"github.com/genswitch/genswitch/internal/node/replica/register"
	"github.com/genswitch/genswitch/internal/node/replica/store"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

var longPrincipal = "user:" + strings.Repeat("x", 5000)

// describeStates lists every row without its timestamps, and checks that no text or detached ACL is left without a document.
func describeStates(t *testing.T, writer *storetest.Writer) (rows []string) {
	var referenceCount int
	require.NoError(t, writer.ScanDocuments(keyspace.FullRange, func(scanned store.Document) error {
		d, err := writer.GetDocument(scanned.Org, scanned.ID)
		require.NoError(t, err)
		if d.Acl.GetListsBytes() > 0 {
			referenceCount++
		}
		var put *pb.Operation
		if d.IsLive() {
			put, err = writer.BuildPut(d)
			referenceCount++
		}
		rows = append(rows, fmt.Sprintln(d.ID, d.Version, put.GetContent(), d.GetVisibleVersion(), string(d.GetVisibleAttributes()), d.ContentRepair, d.Acl, d.AclRepair, d.Bounds))
		return err
	}))
	require.NoError(t, writer.ScanMemberships(keyspace.FullRange, func(m store.Membership) {
		rows = append(rows, fmt.Sprintln(m.Group, m.Principal, m.Version, m.Removed, m.Repair))
	}))
	require.NoError(t, writer.SweepTexts(time.Now().Add(time.Hour)))
	require.Equal(t, referenceCount, writer.CountTextAndACLRows(t))
	return rows
}

// Repairs lower versions and remove attribute updates and bounds, so a copy that merged by version would differ.
func TestInstalledIncrementsReproduceEveryState(t *testing.T) {
	runSeeds(t, 10, func(t *testing.T, random *rand.Rand) {
		source, copied := storetest.OpenWriter(t, vfs.NewMem()), storetest.OpenWriter(t, vfs.NewMem())
		for range 60 {
			first := source.State.Clock + 1
			for range 1 + random.IntN(12) {
				operation := source.DrawRepairOperation(random, "org", 3)
				if operation.Acl != nil && random.IntN(3) == 0 {
					operation.Acl.Deny = []string{longPrincipal}
				}
				source.ApplyOperation(operation)
			}
			for _, state := range source.ReadStates(t, first) {
				copied.ApplyOperation(state)
			}
			require.Equal(t, describeStates(t, source), describeStates(t, copied))
		}
	})
}

func TestErasureDiscardsInstallsInEitherOrder(t *testing.T) {
	writer := storetest.OpenWriter(t, vfs.NewMem())
	states := openWithOperations(t, []*pb.Operation{storetest.NewPut("org", "a", 1, "text", nil), storetest.NewPut("org", "b", 1, "text", nil)}).ReadStates(t, 0)
	writer.ApplyOperation(states[0])
	require.Len(t, describeStates(t, writer), 1)
	writer.ApplyOperation(newErasure("org"))
	result, _ := writer.ApplyOperation(states[1])
	require.Equal(t, pb.Outcome_OUTCOME_ORG_ERASED, result.Outcome)
	require.NoError(t, writer.PurgeErasures(t.Context()))
	require.Empty(t, describeStates(t, writer))
}

// Record version 3 kept a direct write's text and ACL behind a replayed one.
func TestFirstNewRecordReleasesWhatAnOldHistoryKept(t *testing.T) {
	writer := storetest.OpenWriter(t, vfs.NewMem())
	writer.RecordVersion = 3
	writer.ApplyOperation(storetest.NewPut("org", "d", 1, "direct", &pb.ACL{Version: 1, Allow: []string{longPrincipal}}))
	replayed := storetest.NewPut("org", "d", 2, "replayed", &pb.ACL{Version: 2, Allow: []string{"user:a"}})
	replayed.FeedTimestamp = 1
	writer.ApplyOperation(replayed)
	require.NoError(t, writer.SweepTexts(time.Now().Add(time.Hour)))
	require.Equal(t, 3, writer.CountTextAndACLRows(t))

	writer.RecordVersion = store.RecordFormatVersion
	_, updates := writer.ApplyOperation(storetest.NewDelete("org", "d", 3))
	require.Nil(t, updates[0].Document.AclHistory)
	require.NoError(t, writer.SweepTexts(time.Now().Add(time.Hour)))
	require.Zero(t, writer.CountTextAndACLRows(t))
}

func TestFeedHasAttributeUpdateThatWasInstalledWithContent(t *testing.T) {
	writer := storetest.OpenWriter(t, vfs.NewMem())
	writer.ApplyOperation(&pb.Operation{Kind: pb.OperationKind_OPERATION_KIND_INSTALL, Org: "acme", Id: "t-1", State: &pb.RegisterState{
		Content:    &pb.ContentState{Version: 1, Content: storetest.NewPut("acme", "t-1", 1, "ticket", nil).Content},
		Attributes: &pb.AttributesState{Version: 2},
	}})
	var versions []int64
	for _, change := range exportChanges(t, writer) {
		versions = append(versions, change.Version)
	}
	require.ElementsMatch(t, []int64{1, 2}, versions)
}

func TestFeedNamesTheAwaitedVersionsInEachChangeOfADocument(t *testing.T) {
	runSeeds(t, 10, func(t *testing.T, random *rand.Rand) {
		writer, readerBounds := storetest.OpenWriter(t, vfs.NewMem()), map[string]register.Bounds{}
		for range 100 {
			first := writer.State.Clock + 1
			for range 1 + random.IntN(4) {
				writer.ApplyOperation(writer.DrawRepairOperation(random, "org", 3))
			}
			snapshot := writer.NewSnapshot(storetest.Partition)
			feed, err := snapshot.ReadChanges(&pb.ReadChangesRequest{FirstTimestamp: first, LastTimestamp: math.MaxUint64, Limit: math.MaxInt32, MaxBytes: math.MaxInt32})
			require.NoError(t, errors.Join(err, snapshot.Close()))
			for _, change := range feed.Changes {
				operation := change.Operation
				bounds := register.Bounds{AwaitedVersion: operation.AwaitedVersion, AwaitedAttributesVersion: operation.AwaitedAttributesVersion}
				if operation.Kind == pb.OperationKind_OPERATION_KIND_AWAIT_TEXT {
					bounds.AwaitedVersion = operation.Version
				}
				readerBounds[operation.Id] = bounds
			}
			require.NoError(t, writer.ScanDocuments(keyspace.FullRange, func(document store.Document) error {
				expected := register.DecodeBounds(document.Bounds).OmitReached(document.Version, document.GetVisibleVersion())
				expected.ExactTextVersion = 0
				require.Equal(t, expected, readerBounds[document.ID], document.ID)
				return nil
			}))
		}
	})
}
