package replica

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/generation"
	"github.com/genswitch/genswitch/internal/node/replica/query"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

// ReadReplicas implements query.Source without read barriers.
func (n splitNode) ReadReplicas(_ context.Context, reads []*pb.PartitionRead, _ []*pb.PartitionTimings, read func([]query.Replica) error) error {
	var replicas []query.Replica
	for _, read := range reads {
		replicas = append(replicas, &searchedReplica{replica: n.getReplica(keyspace.PartitionID(read.PartitionId))})
	}
	return read(replicas)
}

func (n splitNode) newQueryServer() *query.Server {
	return query.NewServer(query.Config{Source: n, Store: n.store, Limiter: query.NewLimiter(2, isNeverPaging), Metrics: query.NewMetrics(nil)})
}

func isNeverPaging() bool { return false }

func (n splitNode) collectParentStatistics() *pb.PartitionStatistics {
	reply, err := n.newQueryServer().CollectStatistics(n.Context(), &pb.StatisticsRequest{
		Partitions: []*pb.PartitionRead{{PartitionId: 1}}, Search: &pb.SearchRequest{Org: splitOrg, User: "u", Query: "ticket"},
	})
	require.NoError(n, err)
	return reply.Answers[0]
}

// restoreFrom replaces the state of target by a snapshot of source, so its catalog is loaded from the store.
func (n splitNode) restoreFrom(target, source *replica) {
	require.NoError(n, target.Restore(source.stored.AppliedIndex, bytes.NewReader(n.encodeSnapshot(source))))
	n.countIndexedDocuments(target)
}

// searchInTwoRounds collects statistics on one node, and scores on another.
func searchInTwoRounds(first, second splitNode) *pb.SearchResponse {
	return second.scoreParent(first.collectParentStatistics())
}

func (n splitNode) scoreParent(collected *pb.PartitionStatistics) *pb.SearchResponse {
	reply, err := n.newQueryServer().Score(n.Context(), &pb.ScoreRequest{
		Partitions: []*pb.PartitionRead{{PartitionId: 1, MinTimestamp: collected.Timestamp}}, Principals: collected.Principals,
		Search: &pb.SearchRequest{
			Org: splitOrg, Query: "ticket", Statistics: collected.Statistics, GenerationId: 1, Limit: 100, CountTotal: true,
		},
	})
	require.NoError(n, err)
	return reply.Answers[0]
}

func newACLWrite(id string, version int64, allow ...string) *pb.Operation {
	return &pb.Operation{Kind: pb.OperationKind_OPERATION_KIND_SET_ACL, Org: splitOrg, Id: id, Acl: &pb.ACL{Version: version, Allow: allow}}
}

func TestScoringOnAnotherReplicaFollowsACLReset(t *testing.T) {
	live, loaded := openSplitNode(t, t.TempDir()), openSplitNode(t, t.TempDir())
	r := live.loadParent(1)
	live.applyRecord(r, &pb.Record{Operations: []*pb.Operation{
		newACLWrite("0", 2), {Kind: pb.OperationKind_OPERATION_KIND_RESET_ACL, Org: splitOrg, Id: "0", Version: 1},
	}})
	loaded.restoreFrom(loaded.openReplica(splitParentID), r)
	if hits := searchInTwoRounds(loaded, live).Hits; len(hits) > 0 {
		t.Errorf("hits = %v, expected none after the revocation", hits)
	}
}

func TestScoringOnAnotherReplicaFollowsSplit(t *testing.T) {
	live, loaded := openSplitNode(t, t.TempDir()), openSplitNode(t, t.TempDir())
	r := live.loadParent(100)
	// The pause stands for an indexer that has not run the split's round yet.
	pauseIndexing(r)
	live.splitParent(r)
	loaded.restoreFrom(loaded.openReplica(splitParentID), r)
	if total, expected := searchInTwoRounds(loaded, live).Total, r.state.Load().catalog.GetSize().DocumentCount; int64(total) != expected {
		t.Errorf("total = %d, expected the %d documents of the remaining range", total, expected)
	}
}

func pauseIndexing(r *replica) {
	g := r.state.Load().generations[1].Indexes[0]
	paused := g.GetSettings().CloneVT()
	paused.Paused = true
	g.SetSettings(generation.Settings{Generation: paused, IsActive: true})
}

func TestScoringWaitsOnlyForEditsBeforeItsToken(t *testing.T) {
	n := openSplitNode(t, t.TempDir())
	// The index of an organization without documents can be discarded at any time, even during a pause.
	r := n.loadParent(2)
	collected := n.collectParentStatistics()
	pauseIndexing(r)
	n.applyRecord(r, &pb.Record{Operations: []*pb.Operation{storetest.NewDelete(splitOrg, "0", 2)}})
	if answer := n.scoreParent(collected); answer.Stale || len(answer.Hits) != 2 || answer.Timestamp != collected.Timestamp {
		t.Errorf("answer = %v, expected the fresh one of position %d", answer, collected.Timestamp)
	}
	collected.Timestamp++
	if answer := n.scoreParent(collected); len(answer.Hits) != 1 {
		t.Errorf("answer = %v, expected one hit from the position of the delete on", answer)
	}
}

func drawSearchOperation(random *rand.Rand, version int64) *pb.Operation {
	id, principal := fmt.Sprint(random.IntN(4)), []string{"everyone", "group:staff", "user:other"}[random.IntN(3)]
	return []*pb.Operation{
		storetest.NewPut(splitOrg, id, version, fmt.Sprint("ticket ", version), nil),
		storetest.NewPut(splitOrg, id, version, "ticket", &pb.ACL{Version: version, Allow: []string{principal}}),
		storetest.NewDelete(splitOrg, id, version),
		newACLWrite(id, version, principal),
		storetest.NewMembership(splitOrg, "staff", "user:u", version, random.IntN(3) > 0),
		{Kind: pb.OperationKind_OPERATION_KIND_RESET_ACL, Org: splitOrg, Id: id, Version: version},
		{Kind: pb.OperationKind_OPERATION_KIND_RESET_CONTENT, Org: splitOrg, Id: id, Version: version},
		{Kind: pb.OperationKind_OPERATION_KIND_RESET_MEMBER, Org: splitOrg, Id: "staff", Principal: "user:u", Version: version},
	}[random.IntN(8)]
}

// findWrongScoringView applies random records to two replicas, of which one reloads its catalog at random. After each
// record, the two rounds of a search on any pair of them must find the documents that GetDocument lets the user read.
func findWrongScoringView(t *testing.T, seed uint64) error {
	random := rand.New(rand.NewPCG(seed, 0))
	nodes := []splitNode{openSplitNode(t, t.TempDir()), openSplitNode(t, t.TempDir())}
	replicas := []*replica{nodes[0].loadParent(4), nodes[1].loadParent(4)}
	for version := int64(2); version < 100; version++ {
		operation := drawSearchOperation(random, version)
		for i, n := range nodes {
			n.applyRecord(replicas[i], &pb.Record{Operations: []*pb.Operation{operation}})
			n.countIndexedDocuments(replicas[i])
		}
		if random.IntN(4) == 0 {
			nodes[1].restoreFrom(replicas[1], replicas[0])
		}
		var expectedIDs []string
		for _, id := range []string{"0", "1", "2", "3"} {
			request := &pb.GetDocumentRequest{Org: splitOrg, Id: id, User: "u"}
			read, err := replicas[0].readDocument(request)
			require.NoError(t, err)
			isVisible, _, err := nodes[0].checkAccess(t.Context(), request, &read)
			if require.NoError(t, err); isVisible {
				expectedIDs = append(expectedIDs, id)
			}
		}
		for pair := range 4 {
			var ids []string
			for _, hit := range searchInTwoRounds(nodes[pair/2], nodes[pair%2]).Hits {
				ids = append(ids, hit.Id)
			}
			if slices.Sort(ids); !slices.Equal(ids, expectedIDs) {
				return fmt.Errorf("seed=%d, replicas %d and %d after %v: hits = %v, expected %v", seed, pair/2, pair%2, operation, ids, expectedIDs)
			}
		}
		// Routers compare membership timestamps from different replicas.
		getPrincipals := func(r *replica) *pb.Principals { return r.state.Load().catalog.GetView(splitOrg).GetPrincipals("u") }
		if live, loaded := getPrincipals(replicas[0]), getPrincipals(replicas[1]); !live.EqualVT(loaded) {
			return fmt.Errorf("seed=%d, after %v: principals are %v on one replica and %v on the other", seed, operation, live, loaded)
		}
	}
	return nil
}

func TestRoundsOnAnyReplicasFindTheReadableDocuments(t *testing.T) {
	for seed := range uint64(3) {
		require.NoError(t, findWrongScoringView(t, seed))
	}
}
