package replica

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/search"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
	"github.com/genswitch/genswitch/internal/node/replica/generation"
	"github.com/genswitch/genswitch/internal/node/replica/generation/composite"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

// describeSums omits the organizations that have no live row, since an advanced summary can still list them.
func describeSums(summary *storeSummary) []any {
	orgs := maps.Clone(summary.orgs)
	maps.DeleteFunc(orgs, func(_ string, digests catalog.Digests) bool { return digests == catalog.Digests{} })
	return []any{orgs, summary.permissionsDigest, summary.liveCount}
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
				writer.ApplyOperation(storetest.NewMembership("org1", fmt.Sprint(random.IntN(9)), fmt.Sprint("user:", random.IntN(20)), int64(step+1), random.IntN(3) > 0))
				writer.ApplyOperation(writer.DrawRepairOperation(random, fmt.Sprint("org", random.IntN(1+step/20)), 30))
			}
			if step == 100 {
				writer.ApplyOperation(&pb.Operation{Kind: pb.OperationKind_OPERATION_KIND_ERASE_ORG, Org: "org0", Version: 1})
			}
			snapshot := writer.NewSnapshot(storetest.Partition)
			stored, _, err := snapshot.GetPartition(storetest.Partition)
			require.NoError(t, err)
			reader := summarizer{snapshot: snapshot, pauseInUpdate: skipPause, pauseInFullScan: skipPause, state: &state{keys: keyspace.DecodeRange(stored.Range), clock: keyspace.Timestamp(stored.Clock)}}
			expected, _, err := reader.summarizeStore(t.Context(), nil)
			require.NoError(t, err)
			var isFullScan bool
			if summary, isFullScan, err = reader.summarizeStore(t.Context(), summary); isFullScan {
				fullScanCount++
			}
			require.NoError(t, err)
			require.NoError(t, snapshot.Close())
			require.Equal(t, describeSums(expected), describeSums(summary), "seed=%d, step=%d", seed, step)
		}
		require.Equal(t, 2, fullScanCount, "only the first summary and the erasure need a full scan")
	}
}

// startGateSummary returns a replica that expects a gate and has its summary.
func startGateSummary(t *testing.T) (splitNode, *replica) {
	n := openSplitNode(t, t.TempDir())
	r := n.loadParent(200)
	require.NoError(t, r.updateSummary(t.Context(), skipPause))
	require.Nil(t, r.summary.Load(), "no gate is expected")
	configuration := r.state.Load().configuration.CloneVT()
	candidate := configuration.Generations[0].CloneVT()
	candidate.Id, candidate.Ready = 2, false
	configuration.Revision, configuration.Generations = 2, append(configuration.Generations, candidate)
	n.applyRecord(r, &pb.Record{Configuration: configuration})
	require.Eventually(t, r.state.Load().expectsGate, time.Minute, time.Millisecond)
	require.NoError(t, r.updateSummary(t.Context(), skipPause))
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
	bucket, _ := audit.summary.buckets.GetAt(3)
	audit.summary.removeBucket(bucket.firstKey)
	require.NoError(t, audit.compareAll(t.Context()))
	require.False(t, audit.isCatalogDamaged)
	require.EqualValues(t, 200, audit.documentCount)
}

func TestExpiredSummaryIsReplacedByAFullScan(t *testing.T) {
	_, r := startGateSummary(t)
	expired := r.summary.Load()
	expired.scanTime, expired.liveCount = expired.scanTime.Add(-maxSummaryAge), 0
	require.NoError(t, r.updateSummary(t.Context(), skipPause))
	require.EqualValues(t, 200, r.summary.Load().liveCount)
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

func TestAuditFindsAMembershipThatTheCatalogMissedAfterTheSummary(t *testing.T) {
	n, r := startGateSummary(t)
	before := captureAudit(t, r)
	n.applyRecord(r, &pb.Record{Operations: []*pb.Operation{storetest.NewMembership(splitOrg, "team", "user:ann", 1, true)}})
	damaged := captureAudit(t, r)
	damaged.views = before.views
	require.NoError(t, damaged.compareAll(t.Context()))
	require.Equal(t, `the enforced memberships of organization "acme" differ from the stored ones`, damaged.permissions.String())
}

func setPaused(n splitNode, r *replica, isPaused bool) {
	configuration := r.state.Load().configuration.CloneVT()
	configuration.Revision, configuration.Generations[0].Paused = configuration.Revision+1, isPaused
	n.applyRecord(r, &pb.Record{Configuration: configuration})
}

func TestAuditFindsWhatAnIndexLostOrMissedAfterTheSummary(t *testing.T) {
	for expected, operation := range map[string]*pb.Operation{
		` lacks "new" in organization "acme"`:                                         storetest.NewPut(splitOrg, "new", 1, "text", nil),
		` holds a deleted, superseded or repeated text of "7" in organization "acme"`: storetest.NewDelete(splitOrg, "7", 9),
		` holds a deleted, superseded or repeated text of "8" in organization "acme"`: storetest.NewPut(splitOrg, "8", 9, "edited", nil),
		` lacks "3" in organization "acme"`:                                           nil,
	} {
		n, r := startGateSummary(t)
		n.countIndexedDocuments(r)
		require.NoError(t, r.updateSummary(t.Context(), skipPause))
		setPaused(n, r, true)
		g, org := r.state.Load().generations[1], r.state.Load().catalog.GetOrg(splitOrg)
		if operation != nil {
			n.applyRecord(r, &pb.Record{Operations: []*pb.Operation{operation}})
		} else {
			ordinal, _ := org.GetView().FindOrdinal(keyspace.HashName("3"), 0)
			g.GetIndex(splitOrg).ReindexDocuments(org, []search.Ordinal{search.Ordinal(ordinal)})
		}
		audit := captureAudit(t, r)
		audit.generations = []*composite.Generation{g}
		require.NoError(t, audit.compareAll(t.Context()))
		require.Equal(t, g.GetSettings().Name+expected, audit.documents.String())
	}
}

func TestSumsMatchAnIndexThatIsAheadOfTheRecord(t *testing.T) {
	n, r := startGateSummary(t)
	for version := range int64(5) {
		n.countIndexedDocuments(r)
		audit := captureAudit(t, r)
		n.applyRecord(r, &pb.Record{Operations: []*pb.Operation{
			storetest.NewDelete(splitOrg, fmt.Sprint(version), 9), storetest.NewDelete(splitOrg, fmt.Sprint(10+version), 9),
			storetest.NewPut(splitOrg, "50", 9+version, fmt.Sprint("text ", version), nil), storetest.NewPut(splitOrg, fmt.Sprint("new", version), 1, "text", nil),
		}})
		n.countIndexedDocuments(r)
		indexes := []*generation.Index{audit.state.generations[1].GetIndex(splitOrg)}
		_, differing := audit.summary.memory.compareOrg(audit.state, splitOrg, audit.views[splitOrg], indexes, skipPause)
		require.Empty(t, differing, "version=%d", version)
	}
	// The index has one of two later edits, and so equals no view.
	audit := captureAudit(t, r)
	n.applyRecord(r, &pb.Record{Operations: []*pb.Operation{storetest.NewPut(splitOrg, "60", 9, "indexed", nil)}})
	n.countIndexedDocuments(r)
	setPaused(n, r, true)
	n.applyRecord(r, &pb.Record{Operations: []*pb.Operation{storetest.NewPut(splitOrg, "61", 9, "pending", nil)}})
	_, differing := audit.summary.memory.compareOrg(audit.state, splitOrg, audit.views[splitOrg], []*generation.Index{audit.state.generations[1].GetIndex(splitOrg)}, skipPause)
	require.Empty(t, differing)
}

func TestViewsAreRetainedOnlyWhileAGateIsLikely(t *testing.T) {
	n, r := startGateSummary(t)
	setRoute := func(activeID, previousID uint64) {
		configuration := r.state.Load().configuration.CloneVT()
		configuration.Revision, configuration.Generations[1].RequiredTimestamp = configuration.Revision+1, 1
		configuration.Route = &pb.Route{Epoch: configuration.Revision, ActiveGenerationId: activeID, PreviousGenerationId: previousID}
		n.applyRecord(r, &pb.Record{Configuration: configuration})
		require.NoError(t, r.updateSummary(t.Context(), skipPause))
	}
	require.NotEmpty(t, r.summary.Load().memory.orgs)
	setRoute(2, 1)
	require.Empty(t, r.summary.Load().memory.orgs)
	setRoute(1, 2)
	require.NotEmpty(t, r.summary.Load().memory.orgs)
}
