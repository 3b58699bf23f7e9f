package generation

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/catalog"
	"github.com/genswitch/genswitch/internal/node/replica/generation/builder"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

// applyRecord applies operations and only then notifies the generation, as one log record does.
func (f *fixture) applyRecord(operations []*pb.Operation) {
	for _, operation := range operations {
		_, updates := f.writer.ApplyOperation(operation)
		for _, update := range updates {
			f.catalog.ApplyUpdate(update)
		}
	}
	f.index.NotifyChanges([]*catalog.Org{f.catalog.GetOrg(org)}, keyspace.Timestamp(f.writer.State.Clock))
}

// drawRecord returns a bulk of puts and deletes. Records overlap, so ordinals are reused.
func drawRecord(random *rand.Rand, version int64) (operations []*pb.Operation) {
	for _, document := range random.Perm(400)[:2*alwaysBulkDocuments] {
		if id := fmt.Sprint(document); random.IntN(5) == 0 {
			operations = append(operations, storetest.NewDelete(org, id, version))
		} else {
			operations = append(operations, storetest.NewPut(org, id, version, fmt.Sprint("common text", version), nil))
		}
	}
	return operations
}

func newServingReplicas(t *testing.T) (set *replicaSet, leader, follower *fixture) {
	set = newReplicaSet(t, 2, 0)
	for _, f := range set.replicas {
		f.index.SetSettings(newSettings(false))
		f.waitUntilBuilt()
	}
	return set, set.replicas[0], set.replicas[1]
}

func TestFollowerCopiesABulkRoundAndIndexesNothing(t *testing.T) {
	set, leader, follower := newServingReplicas(t)
	record := drawRecord(rand.New(rand.NewPCG(1, 0)), 1)
	leader.applyRecord(record)
	leader.requireIndexEqualsStore()
	follower.applyRecord(record)
	follower.requireIndexEqualsStore()
	if workerCount := len(follower.indexer.workers.takeIdleItems(0)); workerCount != 0 || set.copiedFileCount.Load() != 1 {
		t.Errorf("the follower used %d workers and copied %d files, expected 0 and 1", workerCount, set.copiedFileCount.Load())
	}
}

func TestFollowerIsExactWhateverItCopiesAndWhoeverIsAhead(t *testing.T) {
	for name, damageCopy := range map[string]func([]byte) error{
		"intact": func([]byte) error { return nil },
		"broken": func([]byte) error { return errors.New("connection reset") },
		"damaged": func(data []byte) error {
			if len(data) > 0 {
				data[len(data)*3/4] ^= 1
			}
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			set, _, follower := newServingReplicas(t)
			set.damageCopy = damageCopy
			random := rand.New(rand.NewPCG(2, 0))
			for step := range int64(10) {
				records := [][]*pb.Operation{drawRecord(random, 3*step+1), drawRecord(random, 3*step+2), drawRecord(random, 3*step+3)}
				for appliedCounts := [2]int{}; appliedCounts != [2]int{3, 3}; {
					if replica := random.IntN(2); appliedCounts[replica] < len(records) {
						set.replicas[replica].applyRecord(records[appliedCounts[replica]])
						appliedCounts[replica]++
					}
				}
				follower.requireIndexEqualsStore()
				for live := range follower.pinFreshView().Index.GetSegments() {
					require.NoError(t, live.Verify())
				}
			}
		})
	}
}

// The leader indexes two records in one round, while the follower's round covers only the first.
func TestCopyOfLaterTextsPublishesNoExactViewOfTheRound(t *testing.T) {
	_, leader, follower := newServingReplicas(t)
	random := rand.New(rand.NewPCG(3, 0))
	first, second := drawRecord(random, 1), drawRecord(random, 2)
	leader.applyRecord(append(first[:len(first):len(first)], second...))
	leader.requireIndexEqualsStore()

	follower.index.SetSettings(newSettings(true))
	follower.applyRecord(first)
	orgIndex := follower.index.getOrgIndex(follower.catalog.GetOrg(org))
	round, tasks := orgIndex.planRound()
	follower.applyRecord(second)
	require.NoError(t, round.copyFromLeader(1, tasks))
	round.runTask(tasks[0], round.view)
	if !round.isPastView || orgIndex.published.Load().exactView != nil {
		t.Errorf("isPastView = %t with exact view %p, expected true and nil", round.isPastView, orgIndex.published.Load().exactView)
	}
}

func TestBulkRoundSurvivesTheDeathOfItsWorker(t *testing.T) {
	_, leader, _ := newServingReplicas(t)
	random := rand.New(rand.NewPCG(4, 0))
	leader.applyRecord(drawRecord(random, 1))
	leader.requireIndexEqualsStore()
	worker, found := leader.indexer.workers.takeItem(string(builder.LowPriority) + leader.index.schemeKey)
	if !found {
		t.Fatal("a bulk round used no worker")
	}
	// An invalid scheme ends the worker's process.
	if _, err := worker.BuildSegments(t.Context(), []byte("{"), func(func(string, builder.Text) error) error { return nil }); err == nil {
		t.Fatal("the worker accepted an invalid scheme")
	}
	leader.indexer.workers.putItem(string(builder.LowPriority)+leader.index.schemeKey, worker, 0)
	leader.applyRecord(drawRecord(random, 2))
	leader.requireIndexEqualsStore()
}
