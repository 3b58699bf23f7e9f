package replica

import (
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/statistics"
	"github.com/genswitch/genswitch/internal/node/replica/store"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

// enableTables replaces the configuration of loadParent by one whose generation has tables, or has none.
func (n splitNode) enableTables(r *replica, isEnabled bool) {
	configuration := r.state.Load().configuration.CloneVT()
	configuration.Revision++
	if configuration.Generations[0].StatisticsSecret = nil; isEnabled {
		configuration.Generations[0].StatisticsSecret = []byte("secret")
	}
	n.applyRecord(r, &pb.Record{Configuration: configuration})
}

func (n splitNode) listDueTables(r *replica) (due []statistics.Table) {
	current := r.state.Load()
	for _, table := range n.listTables(current, current.generations) {
		if table.IsDue(true) {
			due = append(due, table)
		}
	}
	return due
}

func (n splitNode) buildDueTable(r *replica) *pb.Record {
	n.countIndexedDocuments(r)
	due := n.listDueTables(r)
	require.Len(n, due, 1)
	operation, err := due[0].BuildOperation(n.Context())
	require.NoError(n, err)
	return &pb.Record{FormatVersion: store.RecordFormatVersion, Operations: []*pb.Operation{operation}}
}

// loadParentWithTable is loadParent with just enough documents for a table, whose ID it returns.
func (n splitNode) loadParentWithTable() (*replica, uint64) {
	r := n.loadParent(statistics.DefaultMinDocumentCount)
	n.enableTables(r, true)
	return r, n.applyRecord(r, n.buildDueTable(r)).writes[0].Timestamp
}

func (n splitNode) countStoredTables() (tableCount int) {
	require.NoError(n, n.store.ScanStatisticsTables(keyspace.FullRange, func(store.OrgStatistics) { tableCount++ }))
	return tableCount
}

func TestGateRequiresTheTableAndOnlyTheFirstOfTwoApplies(t *testing.T) {
	n := openSplitNode(t, t.TempDir())
	r := n.loadParent(statistics.DefaultMinDocumentCount)
	getBuiltFailure := func() string {
		response, _, err := r.waitForWatermarks(t.Context(), &pb.VerifyRequest{CandidateGenerationId: 1, ActiveGenerationId: 1}, n.tableService)
		require.NoError(t, err)
		return response.BuiltFailure
	}
	require.Eventually(t, func() bool { return getBuiltFailure() == "" }, time.Minute, time.Millisecond, "a generation without tables needs none")
	n.enableTables(r, true)
	require.Contains(t, getBuiltFailure(), `"acme" has no table`)

	first, second := n.buildDueTable(r), n.buildDueTable(r)
	tableID := n.applyRecord(r, first).writes[0].Timestamp
	require.Equal(t, pb.Outcome_OUTCOME_VERSION_CONFLICT, n.applyRecord(r, second).writes[0].Outcome)
	require.Empty(t, getBuiltFailure())
	require.Equal(t, tableID, n.collectParentStatistics().Statistics.TableId)

	n.enableTables(r, false)
	require.Zero(t, n.collectParentStatistics().Statistics.TableId, "a generation without tables ignores that of its index")
	n.applyRecord(r, n.buildDueTable(r))
	require.Zero(t, n.countStoredTables(), "an unused table is removed")
	require.Empty(t, n.listDueTables(r))
}

func TestTableStaysWithTheHomeKeyThroughSplitsAndSnapshots(t *testing.T) {
	live, loaded := openSplitNode(t, t.TempDir()), openSplitNode(t, t.TempDir())
	r, tableID := live.loadParentWithTable()
	expected := live.collectParentStatistics().Statistics
	require.Equal(t, tableID, expected.TableId)
	live.splitParent(r)
	require.Empty(t, live.listDueTables(r), "a split is no drift")
	require.Empty(t, live.openReplica(splitChildID).state.Load().catalog.GetView(splitOrg).StatisticsTables)
	loaded.restoreFrom(loaded.openReplica(splitParentID), r)
	for _, n := range []splitNode{live, loaded} {
		require.True(t, expected.EqualVT(n.collectParentStatistics().Statistics))
	}

	// This child gets the whole organization.
	moved := loaded.openReplica(splitParentID)
	keys := keyspace.Range{First: keyspace.GetHomeKey(splitOrg), Last: moved.state.Load().keys.Last}
	loaded.applyRecord(moved, &pb.Record{Split: &pb.Split{ChildId: 3, ChildRange: keys.Encode()}})
	require.Equal(t, tableID, loaded.openReplica(3).state.Load().catalog.GetView(splitOrg).FindStatisticsTable(1, "").GetId())
}

func TestTableDriftsOnceATenthOfTheDocumentsHaveChanged(t *testing.T) {
	const maxChangedCount = statistics.DefaultMinDocumentCount / 10
	for name, newOperation := range map[string]func(id string) *pb.Operation{
		"added":   func(id string) *pb.Operation { return storetest.NewPut(splitOrg, "new"+id, 1, "text", nil) },
		"edited":  func(id string) *pb.Operation { return storetest.NewPut(splitOrg, id, 2, "text", nil) },
		"deleted": func(id string) *pb.Operation { return storetest.NewDelete(splitOrg, id, 2) },
	} {
		n := openSplitNode(t, t.TempDir())
		r, _ := n.loadParentWithTable()
		record := &pb.Record{}
		for i := range maxChangedCount {
			record.Operations = append(record.Operations, newOperation(fmt.Sprint(i)))
		}
		n.applyRecord(r, record)
		require.Empty(t, n.listDueTables(r), name)
		n.applyRecord(r, &pb.Record{Operations: []*pb.Operation{newOperation(fmt.Sprint(maxChangedCount))}})
		n.applyRecord(r, n.buildDueTable(r))
		require.Empty(t, n.listDueTables(r), name)
	}
}

func TestErasureDeletesTheTableAndRefusesALateOne(t *testing.T) {
	n := openSplitNode(t, t.TempDir())
	r, tableID := n.loadParentWithTable()
	late := &pb.Operation{
		Kind: pb.OperationKind_OPERATION_KIND_SET_STATISTICS_TABLE, Org: splitOrg, Version: int64(tableID), StatisticsTable: &pb.StatisticsTable{IndexId: 1, BuiltDocumentCount: 1},
	}
	erasure := &pb.Operation{Kind: pb.OperationKind_OPERATION_KIND_ERASE_ORG, Org: splitOrg, Range: keyspace.GetOrgRange(splitOrg).Encode()}
	result := n.applyRecord(r, &pb.Record{FormatVersion: store.RecordFormatVersion, Operations: []*pb.Operation{erasure, late}})
	require.Equal(t, pb.Outcome_OUTCOME_ORG_ERASED, result.writes[1].Outcome)
	require.Empty(t, r.state.Load().catalog.GetView(splitOrg).StatisticsTables)
	require.NoError(t, n.store.PurgeErasures(t.Context()))
	hash := keyspace.HashName(splitOrg)
	require.NotContains(t, string(n.encodeSnapshot(r)), string(binary.BigEndian.AppendUint64([]byte{'f'}, hash)), "a snapshot has all rows, erased or not")
}
