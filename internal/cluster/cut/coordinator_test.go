package cut

import (
	"context"
	"encoding/json"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/backup"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	partitioncut "github.com/genswitch/genswitch/internal/node/replica/cut"
	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

const simulatedOrg, simulatedDocumentCount = "acme", 12

// simulatedPartition has the real state machine of cuts over a list of changes.
type simulatedPartition struct {
	partitioncut.State
	changes   []*pb.Change
	snapshots map[uint64][]*pb.Change
}

// simulation is a cluster in which one sequential client writes, and faults occur, around every call of a Coordinator.
type simulation struct {
	mutex      sync.Mutex
	random     *rand.Rand
	partitions []*simulatedPartition
	// writtenIDs has the document of each acknowledged write. The version of a write is its index plus 1.
	writtenIDs []string
	// repetitions apply earlier records again, as retries do after a change of leader.
	repetitions                      []func()
	skipsConfirmation, releasesEarly bool
	// recoveryNumber is that of the partitions. The cluster map has none.
	recoveryNumber uint64
}

func newSimulation(seed uint64) *simulation {
	first := &simulatedPartition{State: partitioncut.State{Partition: &pb.StoredPartition{Range: keyspace.FullRange.Encode()}}, snapshots: map[uint64][]*pb.Change{}}
	s := &simulation{random: rand.New(rand.NewPCG(seed, 0)), partitions: []*simulatedPartition{first}}
	s.splitPartition()
	s.splitPartition()
	return s
}

func (s *simulation) findPartition(key keyspace.Key) *simulatedPartition {
	return s.partitions[slices.IndexFunc(s.partitions, func(p *simulatedPartition) bool { return keyspace.DecodeRange(p.Partition.Range).Contains(key) })]
}

func (s *simulation) splitPartition() {
	first := keyspace.Key{OrgHash: keyspace.HashName(simulatedOrg), DocumentHash: s.random.Uint64()}
	parent := s.findPartition(first)
	_ = partitioncut.EnforceHolds(parent.Partition, &pb.Record{Split: &pb.Split{}})
	child := &simulatedPartition{changes: slices.Clone(parent.changes), snapshots: map[uint64][]*pb.Change{}}
	child.Partition, child.Markers = parent.Partition.CloneVT(), (&pb.CutMarkerList{Markers: parent.Markers}).CloneVT().Markers
	parent.Partition.Range.Last, child.Partition.Range.First = first.GetPrevious().Encode(), first.Encode()
	clear(parent.snapshots)
	s.partitions = append(s.partitions, child)
}

func (s *simulation) writeDocument() {
	operation := &pb.Operation{Org: simulatedOrg, Id: strconv.Itoa(s.random.IntN(simulatedDocumentCount)),
		State: &pb.RegisterState{Content: &pb.ContentState{Version: int64(len(s.writtenIDs) + 1)}}}
	p := s.findPartition(keyspace.GetOperationKey(operation))
	hasHoldTimedOut := s.random.IntN(20) == 0
	if partitioncut.EnforceHolds(p.Partition, &pb.Record{Operations: []*pb.Operation{operation}, EndsHolds: hasHoldTimedOut}) == nil {
		p.Partition.Clock += 1 + s.random.Uint64N(100)
		p.changes = append(slices.DeleteFunc(p.changes, func(change *pb.Change) bool { return change.Operation.Id == operation.Id }), &pb.Change{Timestamp: p.Partition.Clock, Operation: operation})
		s.writtenIDs = append(s.writtenIDs, operation.Id)
	}
}

// startCall orders concurrent calls by their partitions, locks mutex, and lets other events occur.
func (s *simulation) startCall(id keyspace.PartitionID) *simulatedPartition {
	time.Sleep(time.Duration(id))
	s.mutex.Lock()
	for range s.random.IntN(4) {
		switch event := s.random.IntN(100); {
		case event < 2 && len(s.partitions) < 7:
			s.splitPartition()
		case event < 6:
			clear(s.partitions[s.random.IntN(len(s.partitions))].snapshots)
		case event < 25 && len(s.repetitions) > 0:
			s.repetitions[max(len(s.repetitions)-1-s.random.IntN(8), 0)]()
		default:
			s.writeDocument()
		}
	}
	return s.partitions[id-1]
}

func (s *simulation) applyRecord(p *simulatedPartition, record *pb.CutRecord) (*pb.CutResult, error) {
	effect, err := p.ApplyRecord(record)
	for _, id := range effect.ObsoleteAttemptIDs {
		delete(p.snapshots, id)
	}
	if effect.PinsSnapshot {
		p.snapshots[record.AttemptId] = slices.Clone(p.changes)
		if s.skipsConfirmation {
			effect.Result.Marker.IsConfirmed = true
		}
		if s.releasesEarly {
			_, err = p.ApplyRecord(&pb.CutRecord{Action: pb.CutAction_CUT_ACTION_RELEASE, AttemptId: record.AttemptId, Range: record.Range})
		}
	}
	return effect.Result.CloneVT(), err
}

func (s *simulation) AppendRecord(_ context.Context, id keyspace.PartitionID, request *pb.AppendRequest) (reply *pb.AppendResponse, err error) {
	p := s.startCall(id)
	defer s.mutex.Unlock()
	if reply = (&pb.AppendResponse{Range: p.Partition.Range.CloneVT(), RecoveryNumber: s.recoveryNumber}); request.Cut != nil {
		s.repetitions = append(s.repetitions, func() { _, _ = s.applyRecord(p, request.Cut) })
		reply.Cut, err = s.applyRecord(p, request.Cut)
	}
	return reply, err
}

func (s *simulation) ReadPartition(_ context.Context, partition *clustermap.Partition, request *pb.ReadChangesRequest) (*pb.ReadChangesResponse, error) {
	p := s.startCall(partition.ID)
	defer s.mutex.Unlock()
	changes, isPinned := p.snapshots[request.SnapshotId]
	if request.SnapshotId == 0 {
		changes = p.changes
	} else if !isPinned {
		return nil, apierror.New(apierror.NotFound, "the snapshot is lost")
	}
	reply := &pb.ReadChangesResponse{Clock: p.Partition.Clock, ScannedTimestamp: request.LastTimestamp}
	for _, change := range changes {
		if change.Timestamp >= request.FirstTimestamp && change.Timestamp <= request.LastTimestamp && keyspace.DecodeRange(request.Range).Contains(keyspace.GetOperationKey(change.Operation)) {
			reply.Changes, reply.ScannedTimestamp = []*pb.Change{change}, change.Timestamp
			break
		}
	}
	return reply, partition.CheckRange(p.Partition.Range)
}

func (s *simulation) FollowSplits(_ context.Context, _ keyspace.Range, attempt func(*clustermap.Map) error) error {
	for {
		placement := &pb.Placement{NodeIds: []uint64{1}}
		encoded := &pb.ClusterMap{Version: 1, Nodes: []*pb.NodeInfo{{Id: 1}}, Control: placement}
		for index, p := range s.partitions {
			encoded.Partitions = append(encoded.Partitions, &pb.PartitionInfo{Id: uint32(index + 1), Range: p.Partition.Range.CloneVT(), Placement: placement})
		}
		slices.SortFunc(encoded.Partitions, func(a, b *pb.PartitionInfo) int {
			return keyspace.DecodeKey(a.Range.First).Compare(keyspace.DecodeKey(b.Range.First))
		})
		current, err := clustermap.Decode(encoded)
		if err == nil {
			err = attempt(current)
		}
		if !apierror.HasCode(err, apierror.WrongRange) {
			return err
		}
	}
}

// exportCut applies the lines of a cut to restoredVersions, and returns its position.
func (s *simulation) exportCut(t *testing.T, parentPosition string, restoredVersions map[string]int) string {
	c := Exporter{Coordinator{Cluster: s}, s.ReadPartition}
	readToEnd := func(cursors []string) bool {
		isComplete := true
		for index := 0; index < len(cursors); {
			page, err := c.ReadPage(t.Context(), "", cursors[index], api.MaxCutPageBytes, func(int64) error { return nil })
			require.NoError(t, err)
			for _, line := range page.Lines {
				var state api.Operation
				require.NoError(t, json.Unmarshal(line, &state))
				restoredVersions[state.ID] = int(state.Version)
			}
			if cursors[index], isComplete = page.Next, isComplete && !page.Expired; page.Done || page.Expired {
				index++
			}
		}
		return isComplete
	}
	begun, err := c.BeginCut(t.Context(), "", parentPosition)
	require.NoError(t, err)
	for _, parts := range begun.Sections {
		readToEnd(parts.Cursors)
		for isComplete := false; !isComplete; isComplete = readToEnd(parts.Cursors) {
			parts, err = c.AdvanceSection(t.Context(), "", api.AdvanceCutRequest{Cursors: parts.Cursors, Final: true})
			require.NoError(t, err)
		}
		require.NoError(t, c.SealSection(t.Context(), "", parts))
	}
	return backup.FormatPosition(begun.CutID, begun.ClusterID)
}

// countViolations counts the backups, in seeded chains, that restore to anything but a prefix of the writes which includes all from before the export.
func countViolations(t *testing.T, injectBug func(*simulation)) (violationCount int) {
	fakeclock.RunTest(t, func(t *testing.T) {
		for seed := range uint64(200) {
			s, position, restoredVersions := newSimulation(seed), "", map[string]int{}
			injectBug(s)
			for range 3 {
				writeCount := len(s.writtenIDs)
				position = s.exportCut(t, position, restoredVersions)
				for _, version := range restoredVersions {
					writeCount = max(writeCount, version)
				}
				expected := map[string]int{}
				for index, id := range s.writtenIDs[:writeCount] {
					expected[id] = index + 1
				}
				if !maps.Equal(restoredVersions, expected) {
					if violationCount++; violationCount == 1 {
						t.Logf("seed %d: the restored versions are %v, expected %v", seed, restoredVersions, expected)
					}
				}
			}
		}
	})
	t.Logf("%d violations", violationCount)
	return violationCount
}

func TestCutIsPrefixOfWritesUnderRepeatedRecordsTimeoutsAndSplits(t *testing.T) {
	require.Zero(t, countViolations(t, func(*simulation) {}))
}

func TestSimulationDetectsInjectedBugs(t *testing.T) {
	require.Positive(t, countViolations(t, func(s *simulation) { s.skipsConfirmation = true }))
	require.Positive(t, countViolations(t, func(s *simulation) { s.releasesEarly = true }))
}

func TestCutFailsInPartitionsWhoseRecoveryTheMapLacks(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		s := newSimulation(1)
		c := Coordinator{Cluster: s}
		parts, err := c.BeginCut(t.Context(), "", 0)
		require.NoError(t, err)
		parts, err = c.AdvanceSection(t.Context(), parts, parts[0].CutId, true)
		require.NoError(t, err)
		for _, part := range parts {
			part.ReadTimestamp = part.MarkerClock
		}
		s.recoveryNumber = 7
		require.ErrorContains(t, c.SealSection(t.Context(), parts), "from recovery 7")
		_, err = c.AdvanceSection(t.Context(), parts, parts[0].CutId, true)
		require.ErrorContains(t, err, "from recovery 7")
	})
}

func TestCursorsAreValidated(t *testing.T) {
	s := newSimulation(1)
	c := Exporter{Coordinator{Cluster: s}, s.ReadPartition}
	begun, err := c.BeginCut(t.Context(), simulatedOrg, "")
	require.NoError(t, err)
	cursors := begun.Sections[0].Cursors
	widened, err := decodeCursor(cursors[0], simulatedOrg)
	require.NoError(t, err)
	widened.Range = keyspace.FullRange.Encode()
	for _, test := range []struct {
		org, expected string
		cursors       []string
	}{
		{simulatedOrg, "cursors is empty", nil},
		{simulatedOrg, "every part of one section", cursors[1:]},
		{simulatedOrg, "every part of one section", slices.Delete(slices.Clone(cursors), 1, 2)},
		{simulatedOrg, "expected one that a request", []string{cursors[0][:len(cursors[0])-12]}},
		{simulatedOrg, "expected that of the request", []string{encodeCursor(widened)}},
		{"other", "expected that of the request", cursors},
		{simulatedOrg, "not at the end of a final advance", cursors},
	} {
		require.ErrorContains(t, c.SealSection(t.Context(), test.org, api.CutSection{Cursors: test.cursors}), test.expected)
	}
	for position, expected := range map[string]string{
		"18f824e7e37ea177ffffffff.5be0c1d2a3947f68-0":       "earlier release",
		backup.FormatPosition(begun.CutID, "1"):             "another cluster",
		backup.FormatPosition(begun.CutID, begun.ClusterID): "has no cut",
	} {
		_, err := c.BeginCut(t.Context(), simulatedOrg, position)
		require.ErrorContains(t, err, expected)
	}
}
