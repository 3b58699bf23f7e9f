package e2e

import (
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
	"github.com/genswitch/genswitch/internal/node/replica/store"
)

var frequentAudits = localcluster.Config{PartitionCount: 1, NodeArguments: []string{"--audit-interval", "1s"}}

// writeWithoutRecord changes a register in the store of a stopped node, but neither the applied index nor the digest.
func writeWithoutRecord(t *testing.T, node *localcluster.Process, operation *pb.Operation) {
	opened, err := store.Open(store.Config{
		FS: vfs.Default, Directory: filepath.Join(node.DataDirectory, "state/replicas/store"),
		Logger: slog.New(slog.DiscardHandler), OnFatalError: func(err error) { t.Error(err) },
	})
	require.NoError(t, err)
	var result *pb.WriteResult
	err = opened.ScanPartitions(func(id keyspace.PartitionID, state *pb.StoredPartition) (err error) {
		if !keyspace.DecodeRange(state.Range).Contains(keyspace.GetOperationKey(operation)) {
			return nil
		}
		batch := opened.NewBatch(id)
		batch.Ancestors = state.Ancestors
		result, err = batch.ApplyOperation(operation, keyspace.Timestamp(state.Clock))
		return errors.Join(err, batch.Commit(state), batch.Close())
	})
	require.NoError(t, errors.Join(err, opened.Sync(), opened.Close()))
	require.Equal(t, pb.Outcome_OUTCOME_APPLIED, result.GetOutcome())
}

func (f *fixture) waitUntilOnlyUnhealthyReplicaIs(node *localcluster.Process, state string) (unhealthy client.Replica) {
	waitUntil(f.t, "one replica is "+state, func() error {
		cluster, err := f.api.GetCluster(f.ctx)
		if err != nil {
			return err
		}
		var replicas []client.Replica
		for _, partition := range cluster.Partitions {
			replicas = append(replicas, slices.DeleteFunc(partition.Replicas, func(replica client.Replica) bool { return replica.Healthy })...)
		}
		if cluster.Healthy || len(replicas) != 1 || replicas[0].Address != node.Address || replicas[0].State != state {
			return fmt.Errorf("unhealthy replicas: %+v", replicas)
		}
		unhealthy = replicas[0]
		return nil
	})
	return unhealthy
}

func TestAuditStopsReplicaWhoseRegisterChangedWithoutARecord(t *testing.T) {
	f := startParallelFixture(t, frequentAudits)
	org, changed := f.newOrganization("acme"), f.Nodes[0]
	put := org.newPut("d")
	org.writeOperations(put, org.newRevocation("d"))
	// A split flushes the store.
	f.newOrganization("other").splitInto(2)
	f.waitUntilHealthy()
	f.killProcesses(changed)
	writeWithoutRecord(t, changed, &pb.Operation{
		Kind: pb.OperationKind_OPERATION_KIND_SET_ACL, Org: org.name, Id: "d", Version: 1000, Acl: &pb.ACL{Version: 1000, Allow: put.ACL.Allow},
	})
	f.restartProcesses(changed)
	f.waitUntilOnlyUnhealthyReplicaIs(changed, "diverged")
	for range 30 {
		org.requireMatchingIDs(f.api, client.SearchRequest{Query: commonTerm})
	}
}

func TestAuditReportsAndRepairsAGenerationThatLacksDocuments(t *testing.T) {
	f := startParallelFixture(t, frequentAudits)
	urls, org := f.restartWithMonitoring(), f.newOrganization("acme")
	org.loadDocuments(100)
	f.buildNewGeneration()
	f.injectBugs(f.Nodes[:1], fault.OmitDocuments)
	org.writeRange(0, 100, org.newChange)
	replica := f.waitUntilOnlyUnhealthyReplicaIs(f.Nodes[0], "inconsistent")
	require.True(t, strings.HasPrefix(replica.AuditFailure, newGeneration+" lacks "), replica.AuditFailure)
	require.Len(t, regexp.MustCompile(`genswitch_node_audits_total{result="failed"} [1-9]`).FindAllString(scrapeMetrics(t, urls), -1), 1)
	waitUntil(t, "the node's metric has that state", func() error {
		if metrics := scrapeMetrics(t, urls); !strings.Contains(metrics, `genswitch_node_replicas{state="inconsistent"} 1`) {
			return errors.New("no node counts an inconsistent replica")
		}
		return nil
	})

	f.injectBugs(f.Nodes[:1])
	f.waitUntilHealthy()
	f.cutOver()
}
