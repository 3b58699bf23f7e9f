package e2e

import (
	"fmt"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
	"github.com/genswitch/genswitch/internal/testing/testcluster"
)

// backgroundWriter changes one document after another, each once, so that no later write can hide
// the loss of an earlier one. It owns the organization until stopWriting returns.
type backgroundWriter struct {
	t                 *testing.T
	acknowledgedCount atomic.Int64
	stopRequested     atomic.Bool
	stopped           chan struct{}
}

func startBackgroundWriter(org *organization) *backgroundWriter {
	writer := &backgroundWriter{t: org.t, stopped: make(chan struct{})}
	go func() {
		defer close(writer.stopped)
		for index := 0; !writer.stopRequested.Load(); index++ {
			if err := org.sendOperations(org.newChange(index)); err != nil {
				org.t.Errorf("background write %d: %v", index, err)
				return
			}
			writer.acknowledgedCount.Add(1)
		}
	}()
	org.t.Cleanup(writer.stopWriting)
	return writer
}

func (w *backgroundWriter) waitForWrites(writeCount int64) {
	w.t.Helper()
	expected := w.acknowledgedCount.Load() + writeCount
	waitUntil(w.t, "more writes are acknowledged", func() error {
		if count := w.acknowledgedCount.Load(); count < expected {
			return fmt.Errorf("%d of %d writes", count, expected)
		}
		return nil
	})
}

func (w *backgroundWriter) stopWriting() {
	w.stopRequested.Store(true)
	<-w.stopped
}

func TestKillDuringBuildLosesNothing(t *testing.T) {
	testcluster.MarkLongTest(t)
	const documentCount, writeCount = 3000, 40
	tests := []struct {
		name        string
		killedCount int
		// losesPower drops unsynced writes and the volatile marks.
		losesPower bool
	}{
		{"one node", 1, false},
		{"all nodes", 3, false},
		{"all nodes with power loss", 3, true},
	}
	t.Parallel()
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			f := startParallelFixture(t, localcluster.Config{SplitOrgs: map[string]int{"acme": 3}})
			plan := fault.Plan{Bugs: []fault.Bug{fault.StallScan}, BufferUnsyncedWrites: test.losesPower}
			f.setFaults(f.Nodes, plan)
			org := f.newOrganization("acme")
			org.loadDocuments(documentCount)
			writer := startBackgroundWriter(org)
			f.createNewGeneration(false)
			writer.waitForWrites(writeCount)
			before := f.getNewGeneration()
			if before.State != client.StateBuilding {
				t.Fatalf("state is %s, expected building", before.State)
			}

			// Slow syncs widen the interval in which a premature acknowledgement would be lost.
			plan.SyncDelay = 100 * time.Millisecond
			f.setFaults(f.Nodes, plan)
			writer.waitForWrites(3)

			// The control leader dies while it scans. The other scans are stalled, so the build is
			// unfinished however fast the machine is.
			nodes := orderControlLeaderFirst(f)
			killed := nodes[:test.killedCount]
			plan.Bugs = nil
			f.setFaults(nodes[:1], plan)
			f.killProcesses(killed...)
			f.injectBugs(nodes)
			if len(killed) < len(nodes) {
				writer.waitForWrites(writeCount)
			}
			for _, node := range killed {
				if test.losesPower {
					require.NoError(t, os.RemoveAll(node.MarkDirectory))
				}
			}
			f.restartProcesses(killed...)
			f.waitUntilHealthy()
			f.waitUntilNewGenerationIsReady()
			writer.waitForWrites(writeCount)
			writer.stopWriting()

			if after := f.getNewGeneration(); after.SnapshotPosition != before.SnapshotPosition {
				t.Fatalf("snapshot position is %s, expected the build to resume at %s", after.SnapshotPosition, before.SnapshotPosition)
			}
			org.requireStoredDocuments()
			f.cutOver()
			f.runOnEachReplica(func(api *client.Client) { org.requireReferenceAnswers(api, newGeneration, true) })
			f.runOnReplica(killed[0], func(api *client.Client) { org.requireReferenceAnswers(api, oldGeneration, false) })
		})
	}
}

func orderControlLeaderFirst(f *fixture) (nodes []*localcluster.Process) {
	f.t.Helper()
	cluster, err := f.api.GetCluster(f.ctx)
	require.NoError(f.t, err)
	for _, node := range f.Nodes {
		nodes = append(nodes, node)
		if node.Address == cluster.ControlLeader {
			nodes[0], nodes[len(nodes)-1] = node, nodes[0]
		}
	}
	return nodes
}
