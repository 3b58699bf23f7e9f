package replica

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/changelog"
	"github.com/genswitch/genswitch/internal/node/replica/restore"
	"github.com/genswitch/genswitch/internal/node/replica/store"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

// restoreDriver does the work of the controller and the routers for the partitions of one node.
type restoreDriver struct {
	splitNode
	random        *rand.Rand
	partitions    []*replica
	configuration *pb.Configuration
	restore       *pb.Restore
	// sentRecords can each arrive again, at any partition.
	sentRecords []*pb.Record
	// injectsFaults enables splits, snapshots and late records before each record.
	injectsFaults bool
}

// registerName is an organization, a document ID or group, and a principal.
type registerName [3]string

// restoredState has the version of each register. The name of an erased organization has version 0.
type restoredState map[registerName]int64

func newRestoreDriver(t *testing.T, seed uint64, documentCount int) *restoreDriver {
	n := openSplitNode(t, t.TempDir())
	parent := n.loadParent(documentCount)
	return &restoreDriver{splitNode: n, random: rand.New(rand.NewPCG(seed, 0)), partitions: []*replica{parent}, configuration: parent.state.Load().configuration.CloneVT()}
}

func (d *restoreDriver) appendRecord(r *replica, record *pb.Record) *applyResult {
	record.FormatVersion = recordFormatVersion
	return d.applyRecord(r, record)
}

func (d *restoreDriver) setPhase(phase pb.RestorePhase) {
	d.restore.Phase = phase
	d.configuration.Revision++
	for i := 0; i < len(d.partitions); i++ {
		d.injectFault()
		d.appendRecord(d.partitions[i], &pb.Record{Configuration: d.configuration})
	}
}

// runPhase returns the sum of the partitions' applied lines.
func (d *restoreDriver) runPhase(phase pb.RestorePhase) (appliedLineCount uint64) {
	d.setPhase(phase)
	step := &pb.Record{Restore: &pb.RestoreRecord{RestoreId: d.restore.Id}}
	d.sentRecords = append(d.sentRecords, step)
	for i := 0; i < len(d.partitions); {
		d.injectFault()
		if reply := d.appendRecord(d.partitions[i], step).restoreStep; !reply.HasMoreWork {
			appliedLineCount += reply.Progress.GetAppliedLineCount()
			i++
		}
	}
	return appliedLineCount
}

func (d *restoreDriver) createRestore(id, org string) {
	d.restore = &pb.Restore{Id: id, Org: org}
	d.configuration.Restores = []*pb.Restore{d.restore}
	d.runPhase(pb.RestorePhase_RESTORE_PHASE_PREPARING)
}

func (d *restoreDriver) endRestore() {
	d.configuration.Restores, d.configuration.EndedRestoreIds = nil, []string{d.restore.Id}
	d.setPhase(pb.RestorePhase_RESTORE_PHASE_ACTIVE)
}

func (d *restoreDriver) injectFault() {
	if !d.injectsFaults {
		return
	}
	r := d.partitions[d.random.IntN(len(d.partitions))]
	switch keys, choice := r.state.Load().keys, d.random.IntN(100); {
	case choice < 4 && len(d.partitions) < 5:
		child := keyspace.Range{First: keyspace.Key{OrgHash: keyspace.HashName(d.drawOrg()), DocumentHash: d.random.Uint64()}, Last: keys.Last}
		if _, isSuffix := keys.CutSuffix(child); isSuffix {
			id := changelog.GroupID(len(d.partitions) + 1)
			d.appendRecord(r, &pb.Record{Split: &pb.Split{ChildId: uint32(id), ChildRange: child.Encode()}})
			d.partitions = append(d.partitions, d.openReplica(id))
		}
	case choice == 4:
		// Like a new replica, this one has no staged line unless the snapshot brings it.
		snapshot, batch := d.encodeSnapshot(r), d.store.NewBatch(r.id)
		require.NoError(d, errors.Join(store.RestoreScope{Keys: keys}.DiscardStagedLines(batch), batch.Commit(r.stored), batch.Close()))
		require.NoError(d, r.Restore(r.stored.AppliedIndex, bytes.NewReader(snapshot)))
	case len(d.sentRecords) > 0:
		for _, r := range d.partitions {
			d.appendRecord(r, d.sentRecords[len(d.sentRecords)-1-d.random.IntN(1+d.random.IntN(len(d.sentRecords)))])
		}
	}
}

func (d *restoreDriver) drawOrg() string { return fmt.Sprint("org", d.random.IntN(3)) }

// drawLine draws versions in no order, as repairs cause.
func (d *restoreDriver) drawLine(nameCount int) *pb.Operation {
	line := &pb.Operation{Kind: pb.OperationKind_OPERATION_KIND_INSTALL, Org: cmp.Or(d.restore.Org, d.drawOrg()), Id: fmt.Sprint(d.random.IntN(nameCount))}
	switch version, choice := 1+d.random.Int64N(1000), d.random.IntN(40*nameCount); {
	case choice == 0:
		return &pb.Operation{Kind: pb.OperationKind_OPERATION_KIND_ERASE_ORG, Org: line.Org}
	case choice%4 == 0:
		repair := &pb.RepairState{Epoch: 1, IsRepairing: version%3 == 0}
		line.Principal, line.State = "user:ann", &pb.RegisterState{Membership: &pb.MembershipState{Version: version, IsMember: true, Repair: repair}}
	case version%2 == 0:
		line.State = &pb.RegisterState{Content: &pb.ContentState{Version: version}}
	default:
		line.State = &pb.RegisterState{Content: &pb.ContentState{Version: version, Content: document.EncodeContent(nil, fmt.Append(nil, "ticket ", version), nil)}}
	}
	return line
}

// sendLines delivers the lines of one stream to each partition in order. After a refusal it starts again, as a router does after a split.
func (d *restoreDriver) sendLines(stream uint32, lines []*pb.Operation) {
	for i := 0; i < len(d.partitions); i++ {
		var records []*pb.Record
		keys := d.partitions[i].state.Load().keys
		for index, line := range lines {
			if orgKeys := keyspace.GetOrgRange(line.Org); isErasure(line) && orgKeys.Overlaps(keys) {
				line = &pb.Operation{Kind: line.Kind, Org: line.Org, Range: orgKeys.Intersect(keys).Encode()}
			} else if isErasure(line) || !keys.Contains(keyspace.GetOperationKey(line)) {
				continue
			}
			if len(records) == 0 || d.random.IntN(len(lines)) < 5 {
				records = append(records, &pb.Record{Restore: &pb.RestoreRecord{RestoreId: d.restore.Id, UploadNumber: d.restore.UploadNumber, Stream: stream}})
			}
			last := records[len(records)-1]
			last.Operations, last.Restore.LineIndexes = append(last.Operations, line), append(last.Restore.LineIndexes, uint64(index))
		}
		for _, record := range records {
			d.injectFault()
			if refusal := d.appendRecord(d.partitions[i], record).refusal; refusal != nil {
				require.True(d, apierror.HasCode(refusal, apierror.WrongRange), refusal)
				i--
				break
			}
			d.sentRecords = append(d.sentRecords, record)
		}
	}
}

// uploadLines returns the state after a commit of the upload.
func (d *restoreDriver) uploadLines(committed restoredState, lineCount int) restoredState {
	d.restore.UploadNumber++
	d.restore.Upload = &pb.RestoreUpload{StreamCount: 2}
	d.runPhase(pb.RestorePhase_RESTORE_PHASE_PREPARING)
	// Lines can arrive before the next configuration.
	if d.random.IntN(2) == 0 {
		d.setPhase(pb.RestorePhase_RESTORE_PHASE_RECEIVING)
	}
	var streams [2][]*pb.Operation
	next := maps.Clone(committed)
	for range lineCount {
		line := d.drawLine(1 + lineCount*lineCount/(500+lineCount))
		stream := keyspace.HashName(line.Id) % 2
		streams[stream] = append(streams[stream], line)
		next[registerName{line.Org, line.Id, line.Principal}] = line.State.GetContent().GetVersion() + line.State.GetMembership().GetVersion()
	}
	for stream, lines := range streams {
		d.sendLines(uint32(stream), lines)
	}
	maps.DeleteFunc(next, func(name registerName, version int64) bool {
		_, isErased := next[registerName{name[0]}]
		return isErased && version != 0
	})
	return next
}

func (d *restoreDriver) commitUpload(lineCount int) {
	d.restore.Upload, d.restore.BackupCount, d.restore.LineCount = nil, d.restore.BackupCount+1, d.restore.LineCount+uint64(lineCount)
	require.Equal(d, d.restore.LineCount, d.runPhase(pb.RestorePhase_RESTORE_PHASE_APPLYING))
}

// requireState compares the store, and the catalog's live documents and groups, with expected.
func (d *restoreDriver) requireState(expected restoredState) {
	d.Helper()
	actual := restoredState{}
	for _, r := range d.partitions {
		current, liveCount, groupCounts := r.state.Load(), 0, map[string]int{}
		require.NoError(d, d.store.ScanDocuments(current.keys, func(stored store.Document) error {
			if actual[registerName{strings.Clone(stored.Org), strings.Clone(stored.ID)}] = stored.Version; stored.IsLive() {
				liveCount++
			}
			return nil
		}))
		require.NoError(d, d.store.ScanMemberships(current.keys, func(stored store.Membership) {
			actual[registerName{strings.Clone(stored.Org), strings.Clone(stored.Group), strings.Clone(stored.Principal)}] = stored.Version
			groupCounts[strings.Clone(stored.Org)]++
		}))
		require.EqualValues(d, liveCount, current.catalog.GetSize().DocumentCount)
		for _, org := range current.catalog.GetOrgs() {
			principals := org.GetView().GetPrincipals("ann")
			require.Len(d, slices.Concat(principals.Names, principals.DenyOnlyNames), len(org.GetView().GetPrincipals("nobody").Names)+groupCounts[org.Name])
			if org.IsErased() {
				actual[registerName{org.Name}] = 0
			}
		}
	}
	require.Equal(d, expected, actual)
}

func TestRestoreHoldsItsLastCompleteBackupUnderSplitsSnapshotsAndLateRecords(t *testing.T) {
	for seed := range uint64(36) {
		var org string
		if seed >= 24 {
			org = fmt.Sprint("org", seed%3)
		}
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			d, committed := newRestoreDriver(t, seed, 0), restoredState{}
			d.injectsFaults = true
			d.createRestore("first", org)
			for uploadCount := 0; uploadCount < 5 || d.restore.BackupCount == 0; uploadCount++ {
				// A large upload takes several steps to apply or delete.
				lineCount := 60
				if seed%8 == 0 {
					lineCount = 2500
				}
				if next := d.uploadLines(committed, lineCount); d.random.IntN(3) > 0 {
					d.commitUpload(lineCount)
					committed = next
				}
				if d.restore.BackupCount > 0 {
					d.requireState(committed)
				}
				if d.random.IntN(6) == 0 {
					d.restore.Upload = nil
					d.runPhase(pb.RestorePhase_RESTORE_PHASE_CANCELING)
					d.endRestore()
					// Only the erasures survive.
					maps.DeleteFunc(committed, func(_ registerName, version int64) bool { return version != 0 })
					d.requireState(committed)
					d.createRestore(fmt.Sprint("after upload ", uploadCount), org)
				}
			}
			d.restore.Upload = nil
			require.Equal(t, d.restore.LineCount, d.runPhase(pb.RestorePhase_RESTORE_PHASE_ACTIVATING))
			d.endRestore()
			for range 20 {
				d.injectFault()
			}
			d.requireState(committed)
			require.False(t, slices.ContainsFunc(d.partitions, func(r *replica) bool { return r.state.Load().closedScopes.Contains("org0") }))
		})
	}
}

func TestSplitKeepsLineCountsInPartitionsOfRestoredOrg(t *testing.T) {
	const org, lineCount = "org0", 12
	orgKeys := keyspace.GetOrgRange(org)
	for name, splitKey := range map[string]keyspace.Key{
		"before the organization": orgKeys.First.GetPrevious(),
		"at its first key":        orgKeys.First,
		"within its range":        {OrgHash: orgKeys.First.OrgHash, DocumentHash: 1 << 63},
		"after the organization":  {OrgHash: orgKeys.First.OrgHash + 1},
	} {
		t.Run(name, func(t *testing.T) {
			d := newRestoreDriver(t, 1, 0)
			d.createRestore("first", org)
			expected := d.uploadLines(restoredState{}, lineCount)
			d.commitUpload(lineCount)
			expected = d.uploadLines(expected, lineCount)

			childKeys := keyspace.Range{First: splitKey, Last: keyspace.FullRange.Last}
			d.appendRecord(d.partitions[0], &pb.Record{Split: &pb.Split{ChildId: 2, ChildRange: childKeys.Encode()}})
			d.partitions = append(d.partitions, d.openReplica(2))
			var receivedLineCount, appliedLineCount uint64
			for _, r := range d.partitions {
				// The controller calls only the partitions that overlap the scope.
				if r.state.Load().keys.Overlaps(orgKeys) {
					reply, err := restore.InspectScope(d.store.Reader, r.id, org)
					require.NoError(t, err)
					receivedLineCount += reply.Progress.ReceivedLineCount
					appliedLineCount += reply.Progress.AppliedLineCount
				}
			}
			require.Equal(t, []uint64{lineCount, lineCount}, []uint64{receivedLineCount, appliedLineCount})

			d.commitUpload(lineCount)
			require.Equal(t, d.restore.LineCount, d.runPhase(pb.RestorePhase_RESTORE_PHASE_ACTIVATING))
			d.endRestore()
			d.requireState(expected)
		})
	}
}

func (d *restoreDriver) writeDocuments(orgs ...string) (outcomes []pb.Outcome) {
	record := &pb.Record{}
	for _, org := range orgs {
		record.Operations = append(record.Operations, storetest.NewPut(org, fmt.Sprint(d.random.Uint64()), 1, "ticket", nil))
	}
	for _, result := range d.appendRecord(d.partitions[0], record).writes {
		outcomes = append(outcomes, result.Outcome)
	}
	return outcomes
}

func TestRestoreRefusesOnlyTheWritesOfItsScope(t *testing.T) {
	d := newRestoreDriver(t, 1, 1)
	d.createRestore("first", "absent")
	require.Equal(t, []pb.Outcome{pb.Outcome_OUTCOME_APPLIED, pb.Outcome_OUTCOME_RESTORING, pb.Outcome_OUTCOME_APPLIED}, d.writeDocuments(splitOrg, "absent", "other"))
	d.endRestore()
	require.Equal(t, []pb.Outcome{pb.Outcome_OUTCOME_APPLIED}, d.writeDocuments("absent"))
}

func TestRestoreNeitherClosesNorDeletesScopeWithRegisters(t *testing.T) {
	for _, org := range []string{"", splitOrg} {
		d := newRestoreDriver(t, 1, 1)
		d.createRestore("first", org)
		d.restore.UploadNumber, d.restore.Upload = 1, &pb.RestoreUpload{StreamCount: 1}
		d.runPhase(pb.RestorePhase_RESTORE_PHASE_PREPARING)
		line := &pb.Operation{Kind: pb.OperationKind_OPERATION_KIND_INSTALL, Org: splitOrg, Id: "0", State: &pb.RegisterState{Content: &pb.ContentState{Version: 9}}}
		record := &pb.Record{Operations: []*pb.Operation{line}, Restore: &pb.RestoreRecord{RestoreId: "first", UploadNumber: 1, LineIndexes: []uint64{0}}}
		require.True(t, apierror.HasCode(d.appendRecord(d.partitions[0], record).refusal, apierror.RestoreConflict))
		d.runPhase(pb.RestorePhase_RESTORE_PHASE_CANCELING)
		d.requireState(restoredState{{splitOrg, "0"}: 1})
		require.Equal(t, []pb.Outcome{pb.Outcome_OUTCOME_APPLIED}, d.writeDocuments(splitOrg))
	}
}

// A recovery of the control group gives the highest revision to a configuration from before the restore.
func TestScopeStaysClosedIfControlGroupLosesItsRestore(t *testing.T) {
	d := newRestoreDriver(t, 1, 0)
	d.createRestore("lost", "")
	d.uploadLines(restoredState{}, 60)
	d.configuration.Restores = nil
	d.setPhase(pb.RestorePhase_RESTORE_PHASE_UNSPECIFIED)
	require.Equal(t, []pb.Outcome{pb.Outcome_OUTCOME_RESTORING}, d.writeDocuments("org0"))

	d.createRestore("repeated", "")
	expected := d.uploadLines(restoredState{}, 5)
	d.commitUpload(5)
	d.endRestore()
	d.requireState(expected)
	require.Equal(t, []pb.Outcome{pb.Outcome_OUTCOME_APPLIED}, d.writeDocuments(splitOrg))
}

func TestReadThatOverlapsAWholeRestoreRunsAgain(t *testing.T) {
	d := newRestoreDriver(t, 1, 0)
	var readCount int
	_, err := readWithinRange(d.partitions[0], func(*state) (*struct{}, error) {
		if readCount++; readCount == 1 {
			d.createRestore("first", "")
			d.endRestore()
		}
		return nil, nil
	})
	require.NoError(t, err)
	require.Equal(t, 2, readCount)
}
