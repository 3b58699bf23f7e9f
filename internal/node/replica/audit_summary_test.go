package replica

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

// sumBuckets returns one bucket for each organization.
func sumBuckets(summary *storeSummary) map[string]rowBucket {
	sums := map[string]rowBucket{}
	for _, added := range summary.buckets {
		sum := sums[added.org]
		sums[added.org] = rowBucket{
			documents: sum.documents + added.documents, liveACLs: sum.liveACLs + added.liveACLs, allACLs: sum.allACLs + added.allACLs,
			rowCount: sum.rowCount + added.rowCount, liveCount: sum.liveCount + added.liveCount,
		}
	}
	return sums
}

// This also shows that every write which changes a digest has a position entry.
func TestAdvancedSummaryEqualsAFullScan(t *testing.T) {
	for seed := range uint64(4) {
		random, writer := rand.New(rand.NewPCG(seed, 0)), storetest.OpenWriter(t, vfs.NewMem())
		var summary *storeSummary
		fullScanCount := 0
		for step := range 150 {
			for range random.IntN(8) {
				writer.ApplyOperation(storetest.DrawOperation(random, 100, 6))
				writer.ApplyOperation(writer.DrawRepairOperation(random, fmt.Sprint("org", random.IntN(1+step/20)), 30))
			}
			if step == 100 {
				writer.ApplyOperation(&pb.Operation{Kind: pb.OperationKind_OPERATION_KIND_ERASE_ORG, Org: "org0", Version: 1})
			}
			snapshot := writer.NewSnapshot(storetest.Partition)
			stored, _, err := snapshot.GetPartition(storetest.Partition)
			require.NoError(t, err)
			reader := summarizer{snapshot: snapshot, state: &state{keys: keyspace.DecodeRange(stored.Range), clock: keyspace.Timestamp(stored.Clock)}}
			expected, _, err := reader.summarizeStore(t.Context(), nil)
			require.NoError(t, err)
			var isFullScan bool
			if summary, isFullScan, err = reader.summarizeStore(t.Context(), summary); isFullScan {
				fullScanCount++
			}
			require.NoError(t, err)
			require.NoError(t, snapshot.Close())
			require.Equal(t, sumBuckets(expected), sumBuckets(summary), "seed=%d, step=%d", seed, step)
		}
		require.Equal(t, 2, fullScanCount, "only the first summary and the erasure need a full scan")
	}
}

// startGateSummary returns a replica that expects a gate and has its summary.
func startGateSummary(t *testing.T) (splitNode, *replica) {
	n := openSplitNode(t, t.TempDir())
	r := n.loadParent(200)
	require.NoError(t, r.updateSummary(t.Context()))
	require.Nil(t, r.summary.Load(), "no gate is expected")
	configuration := r.state.Load().configuration.CloneVT()
	candidate := configuration.Generations[0].CloneVT()
	candidate.Id, candidate.Ready = 2, false
	configuration.Revision, configuration.Generations = 2, append(configuration.Generations, candidate)
	n.applyRecord(r, &pb.Record{Configuration: configuration})
	require.NoError(t, r.updateSummary(t.Context()))
	require.NotNil(t, r.summary.Load())
	return n, r
}

func captureAudit(t *testing.T, r *replica) *audit {
	captured := r.captureCheckpoint(1, r.state.Load())
	t.Cleanup(func() { require.NoError(t, captured.snapshot.Close()) })
	return &audit{checkpoint: captured, summary: captured.previousSummary}
}

func TestAuditFindsAWriteThatTheCatalogMissedAfterTheSummary(t *testing.T) {
	n, r := startGateSummary(t)
	before := captureAudit(t, r)
	n.applyRecord(r, &pb.Record{Operations: []*pb.Operation{storetest.NewACL(splitOrg, "77", 9, "user:owner")}})
	intact, damaged := captureAudit(t, r), captureAudit(t, r)
	require.NoError(t, intact.compareAll(t.Context()))
	require.False(t, intact.isCatalogDamaged)
	require.Equal(t, before.summary.scanTime, intact.summary.scanTime, "the audit has read all rows")

	damaged.views = before.views
	require.NoError(t, damaged.compareAll(t.Context()))
	require.Equal(t, `the enforced ACL of "77" in organization "acme" differs from the stored one`, damaged.permissions.String())
}

func TestWrongSummaryDoesNotFailAnAudit(t *testing.T) {
	_, r := startGateSummary(t)
	audit := captureAudit(t, r)
	audit.summary.buckets = slices.Delete(audit.summary.buckets, 3, 4)
	require.NoError(t, audit.compareAll(t.Context()))
	require.False(t, audit.isCatalogDamaged)
	require.EqualValues(t, 200, audit.documentCount)
}

func TestExpiredSummaryIsReplacedByAFullScan(t *testing.T) {
	_, r := startGateSummary(t)
	expired := r.summary.Load()
	expired.scanTime, expired.buckets = expired.scanTime.Add(-maxSummaryAge), nil
	require.NoError(t, r.updateSummary(t.Context()))
	require.EqualValues(t, 200, sumBuckets(r.summary.Load())[splitOrg].liveCount)
}

func TestGateAfterARestartUsesTheRowsThatTheLoadHasRead(t *testing.T) {
	n := openSplitNode(t, t.TempDir())
	r := n.loadParent(200)
	require.NoError(t, r.reloadState(r.state.Load().catalog))
	loaded := r.summary.Load()
	n.applyRecord(r, &pb.Record{Operations: []*pb.Operation{storetest.NewACL(splitOrg, "77", 9, "user:owner"), storetest.NewDelete(splitOrg, "78", 9)}})
	audit := captureAudit(t, r)
	require.NoError(t, audit.compareAll(t.Context()))
	require.False(t, audit.isCatalogDamaged)
	require.EqualValues(t, 199, audit.documentCount)
	require.Equal(t, loaded.scanTime, audit.summary.scanTime, "the audit has read all rows")
}
