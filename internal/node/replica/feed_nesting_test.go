package replica

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

// membershipGraph is keyed by the principals of a member and of its group.
type membershipGraph map[[2]string]bool

func (g membershipGraph) applyOperation(operation *pb.Operation) {
	g[[2]string{operation.Principal, "group:" + operation.Id}] = operation.Kind == pb.OperationKind_OPERATION_KIND_ADD_MEMBER
}

func (g membershipGraph) resolvePrincipals(member string, reached map[string]bool) map[string]bool {
	reached[member] = true
	for edge, isMember := range g {
		if isMember && edge[0] == member && !reached[edge[1]] {
			g.resolvePrincipals(edge[1], reached)
		}
	}
	return reached
}

func TestRevocationsUnderRandomNestingGrantNoMoreThanAnyMoment(t *testing.T) {
	const roundCount, writesPerRound = 1000, 3
	n := openSplitNode(t, t.TempDir())
	home := n.loadParent(1)
	record := &pb.Record{FormatVersion: recordFormatVersion}
	for index := 0; len(record.Operations) == 0; index++ {
		if id := fmt.Sprint("restricted", index); !childKeys.Contains(keyspace.GetDocumentKey(splitOrg, id)) {
			record.Operations = []*pb.Operation{storetest.NewPut(splitOrg, id, 1, "ticket", &pb.ACL{Version: 1, Allow: []string{"group:allowed"}, Deny: []string{"group:denied"}})}
		}
	}
	require.NoError(t, n.applyRecord(home, record).refusal)
	n.splitParent(home)
	groups, members := []string{"allowed", "denied", "a", "b", "c"}, []string{"user:ann", "group:a", "group:b", "group:c"}
	random, graph, sufficientCount := rand.New(rand.NewPCG(1, 1)), membershipGraph{}, 0
	for round := range roundCount {
		request := &pb.ReadRevocationsRequest{AfterTimestamp: home.stored.Clock, GroupFilters: [][]byte{readGroupFilter(t, home)}}
		cut, moments, record := maps.Clone(graph), []membershipGraph{maps.Clone(graph)}, &pb.Record{FormatVersion: recordFormatVersion}
		for index := range writesPerRound {
			operation := &pb.Operation{Kind: pb.OperationKind_OPERATION_KIND_REMOVE_MEMBER, Org: splitOrg,
				Id: groups[random.IntN(len(groups))], Principal: members[random.IntN(len(members))], Version: int64(1 + round*writesPerRound + index)}
			if random.IntN(3) == 0 {
				operation.Kind = pb.OperationKind_OPERATION_KIND_ADD_MEMBER
			}
			graph.applyOperation(operation)
			moments, record.Operations = append(moments, maps.Clone(graph)), append(record.Operations, operation)
		}
		require.NoError(t, n.applyRecord(home, record).refusal)
		response, err := home.readRevocations(home.state.Load(), request)
		require.NoError(t, err)
		if !response.IsSufficient {
			continue
		}
		sufficientCount++
		for _, change := range response.Revocations {
			cut.applyOperation(change.Operation)
		}
		exported := cut.resolvePrincipals("user:ann", map[string]bool{})
		for _, moment := range moments {
			actual := moment.resolvePrincipals("user:ann", map[string]bool{})
			require.False(t, exported["group:allowed"] && !actual["group:allowed"] || actual["group:denied"] && !exported["group:denied"], "round %d", round)
		}
	}
	require.Greater(t, sufficientCount, roundCount/2)
}
