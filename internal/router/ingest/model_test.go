package ingest

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/api"
	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/pb"
)

const seedCount = 3000

// contentVersion is one version of a document's text or of its attributes.
type contentVersion struct {
	rowID
	isText  bool
	version int64
}

func listContentVersions(registers registerTable, id rowID) [2]contentVersion {
	state := registers[id]
	return [2]contentVersion{{id, true, state.Content.Version}, {id, false, max(state.Content.Version, state.Attributes.Version)}}
}

// sourceSystem makes random changes to a few documents of one user, with rising versions.
type sourceSystem struct {
	t           *testing.T
	random      *rand.Rand
	registers   registerTable
	documents   []rowID
	lastVersion int64
	// readable has the content that the user could read at some time.
	readable map[contentVersion]bool
}

func newSourceSystem(t *testing.T, seed uint64) *sourceSystem {
	s := &sourceSystem{t: t, random: rand.New(rand.NewPCG(seed, 0)), registers: registerTable{}, readable: map[contentVersion]bool{}}
	for _, org := range []string{splitOrg, wholeOrg} {
		s.applyChange(s.drawMembership(org))
	}
	for _, org := range []string{splitOrg, splitOrg, wholeOrg} {
		s.documents = append(s.documents, rowID{org: org, id: fmt.Sprint(s.random.Int())})
		s.applyChange(s.drawPut(s.documents[len(s.documents)-1], s.drawACL()))
	}
	return s
}

func (s *sourceSystem) applyChange(change *pb.Operation) *pb.Operation {
	s.registers.applyOperation(s.t, change)
	for _, id := range s.documents {
		for _, content := range listContentVersions(s.registers, id) {
			s.readable[content] = s.readable[content] || s.registers.canRead(id)
		}
	}
	return change
}

func (s *sourceSystem) takeVersion() int64 {
	s.lastVersion++
	return s.lastVersion
}

func (s *sourceSystem) drawACL() *pb.ACL {
	acl := []*pb.ACL{{}, {Allow: []string{testUser}}, {Allow: []string{"group:g"}}, {Allow: []string{testUser}, Deny: []string{"group:g"}}}[s.random.IntN(4)]
	acl.Version = s.takeVersion()
	return acl
}

func (s *sourceSystem) drawPut(id rowID, acl *pb.ACL) *pb.Operation {
	return newPut(id.org, id.id, s.takeVersion(), acl)
}

func (s *sourceSystem) drawMembership(org string) *pb.Operation {
	change := newAddition(org, s.takeVersion())
	if s.random.IntN(2) == 0 {
		change.Kind = pb.OperationKind_OPERATION_KIND_REMOVE_MEMBER
	}
	return change
}

// The first editKindCount kinds of drawChanges change no permission.
// The kinds from changeKindCount on are puts that repeat the version of one register.
const editKindCount, changeKindCount, repetitionKindCount = 3, 8, 11

func (s *sourceSystem) drawChanges(kindCount int) (changes []*pb.Operation) {
	for range 2 + s.random.IntN(10) {
		id := s.documents[s.random.IntN(len(s.documents))]
		change := s.drawPut(id, nil)
		switch s.random.IntN(kindCount) {
		case 0:
		case 1:
			change.Kind = pb.OperationKind_OPERATION_KIND_SET_ATTRIBUTES
		case 2:
			change.Acl = s.registers[id].ACL.ACL.CloneVT()
			change.Acl.Version = s.takeVersion()
		case 3:
			change.Acl = s.drawACL()
		case 4:
			change = &pb.Operation{Kind: kindSetACL, Org: id.org, Id: id.id, Acl: s.drawACL()}
		case 5:
			change.Kind, change.Content = pb.OperationKind_OPERATION_KIND_DELETE, nil
		case 8, 9:
			if stored := s.registers[id].Content; stored.IsPresent {
				change.Version = stored.Version
			}
			change.Acl = s.drawACL()
		case 10:
			change.Acl = s.registers[id].ACL.ACL
		default:
			change = s.drawMembership(id.org)
		}
		changes = append(changes, s.applyChange(change))
	}
	return changes
}

// sendRequest writes changes in two windows. The router refuses the edits of some requests. Every line has the error of a failed request.
func (s *sourceSystem) sendRequest(writer *Writer, changes []*pb.Operation) []*Line {
	request, lines := startUnlimitedBulk(writer), newLines(changes...)
	if s.random.IntN(4) == 0 {
		request.RefuseEdits(errOverloaded)
	}
	firstCount := s.random.IntN(len(lines) + 1)
	for _, line := range lines[firstCount:] {
		if isMembership(line.Operation) && firstCount > 0 {
			request.AnnounceMembership(line.Operation.Org, line.Number)
		}
	}
	writeLines(s.t, request, lines[:firstCount])
	writeLines(s.t, request, lines[firstCount:])
	if err := request.GetError(); err != nil {
		for _, line := range lines {
			line.Err = err
		}
	}
	return lines
}

// sendUntilApplied repeats the failed lines, in order.
func (s *sourceSystem) sendUntilApplied(writer *Writer, changes []*pb.Operation) {
	for len(changes) > 0 {
		lines := s.sendRequest(writer, changes)
		changes = nil
		for _, line := range lines {
			if require.False(s.t, line.Err != nil && isDecided(line.Err), "%v", line.Err); line.Err != nil {
				changes = append(changes, line.Operation)
			}
		}
	}
}

// runSeeds calls run with a cluster that has the initial state of its source. Every eighth one is finalized while its router's map stays.
func runSeeds(t *testing.T, faultLimit recordFault, run func(*sourceSystem, *simulatedCluster)) {
	t.Parallel()
	for seed := range uint64(seedCount) {
		source, cluster := newSourceSystem(t, seed), newSimulatedCluster(t)
		cluster.registers = maps.Clone(source.registers)
		if seed%8 == 1 {
			cluster.finalizedRecordCount = 1 + int(seed/8%5)
		}
		cluster.injectFaults(seed, faultLimit)
		run(source, cluster)
		require.False(t, t.Failed(), "seed %d", seed)
	}
}

// requireNoLeak checks every state that cluster has while it applies changes.
func (s *sourceSystem) requireNoLeak(cluster *simulatedCluster, changes []*pb.Operation) {
	cluster.afterOperation = func() {
		for _, id := range s.documents {
			for _, content := range listContentVersions(cluster.registers, id) {
				assert.False(s.t, cluster.registers.canRead(id) && !s.readable[content], "the user reads %+v during %v", content, changes)
			}
		}
	}
}

// corruptChanges returns copies of changes, of which some are invalid, and some reuse the version that their register has in initial.
func (s *sourceSystem) corruptChanges(changes []*pb.Operation, initial registerTable) (corrupted []*pb.Operation) {
	isChanged := map[rowID]bool{}
	for _, original := range changes {
		change, id := original.CloneVT(), getRowID(original)
		switch choice := s.random.IntN(4); {
		case isChanged[id]:
		case choice == 0 && change.Acl != nil:
			change.Acl.Version = initial[id].ACL.Version
		case choice == 1 && document.IsEdit(change):
			change.Version, change.Content = initial[id].Content.Version, &pb.Content{Attributes: []byte("redacted")}
		}
		change.IsInvalid, isChanged[id] = s.random.IntN(4) == 0, true
		corrupted = append(corrupted, change)
	}
	return corrupted
}

// sendWithRetries repeats only the lines with a transient error, as the Go client does. It returns the last outcome of each change.
func (s *sourceSystem) sendWithRetries(writer *Writer, changes []*pb.Operation) map[*pb.Operation]*Line {
	outcomes := map[*pb.Operation]*Line{}
	for len(changes) > 0 {
		lines := s.sendRequest(writer, changes)
		changes = nil
		for _, line := range lines {
			if outcomes[line.Operation] = line; getCode(line) == "overloaded" || getCode(line) == "unavailable" {
				changes = append(changes, line.Operation)
			}
		}
	}
	return outcomes
}

func TestNoLinePassesAnInvalidOrConflictingOne(t *testing.T) {
	runSeeds(t, faultCount, func(source *sourceSystem, cluster *simulatedCluster) {
		changes := source.drawChanges(changeKindCount)
		corrupted := source.corruptChanges(changes, cluster.registers)
		source.requireNoLeak(cluster, corrupted)
		outcomes := source.sendWithRetries(cluster.newWriter(), corrupted)
		var corrections []*pb.Operation
		for i, change := range changes {
			// A line with a reused version can be superseded.
			if outcomes[corrupted[i]].Err != nil || !change.EqualVT(corrupted[i]) {
				corrections = append(corrections, change)
			}
		}
		source.sendUntilApplied(cluster.newWriter(), corrections)
		for _, id := range source.documents {
			assert.Equal(t, source.registers.canRead(id), cluster.registers.canRead(id), "%+v after the corrected lines %v", id, corrupted)
			assert.Equal(t, listContentVersions(source.registers, id), listContentVersions(cluster.registers, id))
		}
	})
}

func TestPutThatRepeatsOneRegisterPassesNoFailedLine(t *testing.T) {
	runSeeds(t, faultCount, func(source *sourceSystem, cluster *simulatedCluster) {
		source.documents = source.documents[:1]
		corrupted := source.corruptChanges(source.drawChanges(repetitionKindCount), cluster.registers)
		source.requireNoLeak(cluster, corrupted)
		source.sendWithRetries(cluster.newWriter(), corrupted)
	})
}

func TestNoLinePassesAnInvalidOneThatLaterRequestsRepeat(t *testing.T) {
	runSeeds(t, faultCount, func(source *sourceSystem, cluster *simulatedCluster) {
		source.documents = source.documents[:1+source.random.IntN(2)]
		var invalidLines []*pb.Operation
		for range 3 {
			lines := slices.Clone(invalidLines)
			for _, change := range source.drawChanges(repetitionKindCount) {
				if source.random.IntN(8) == 0 {
					change = change.CloneVT()
					if change.IsInvalid = true; !isMembership(change) && source.random.IntN(2) == 0 {
						change.Id = ""
					}
					invalidLines = append(invalidLines, change)
				}
				lines = append(lines, change)
			}
			source.requireNoLeak(cluster, lines)
			source.sendWithRetries(cluster.newWriter(), lines)
		}
	})
}

func TestFailedLinesDelayNoRevocationOfAValidLine(t *testing.T) {
	runSeeds(t, faultCount, func(source *sourceSystem, cluster *simulatedCluster) {
		changes := source.drawChanges(changeKindCount)
		invalid := source.drawPut(source.documents[source.random.IntN(len(source.documents))], nil)
		if invalid.IsInvalid = true; source.random.IntN(2) == 0 {
			invalid = source.drawMembership(invalid.Org)
			invalid.IsInvalid = true
		}
		source.sendWithRetries(cluster.newWriter(), append([]*pb.Operation{invalid}, changes...))
		for _, id := range source.documents {
			assert.False(t, cluster.registers.canRead(id) && !source.registers.canRead(id), "%+v after %v and %v", id, invalid, changes)
		}
	})
}

func TestUserNeverReadsContentThatTheSourceNeverAllowed(t *testing.T) {
	runSeeds(t, faultCount, func(source *sourceSystem, cluster *simulatedCluster) {
		changes := source.drawChanges(changeKindCount)
		source.requireNoLeak(cluster, changes)
		source.sendUntilApplied(cluster.newWriter(), changes)
		for _, id := range source.documents {
			assert.Equal(t, source.registers.canRead(id), cluster.registers.canRead(id), "%+v after %v", id, changes)
			assert.Equal(t, listContentVersions(source.registers, id), listContentVersions(cluster.registers, id))
		}
	})
}

func TestSuccessiveRequestsForOneDocumentExposeNothing(t *testing.T) {
	runSeeds(t, faultCount, func(source *sourceSystem, cluster *simulatedCluster) {
		source.documents = source.documents[:1]
		for range 3 {
			changes := source.drawChanges(changeKindCount)
			source.requireNoLeak(cluster, changes)
			source.sendUntilApplied(cluster.newWriter(), changes)
			assert.Equal(t, source.registers.canRead(source.documents[0]), cluster.registers.canRead(source.documents[0]), "after %v", changes)
		}
	})
}

func TestRefusedEditsHideNothingWhilePermissionsAreUnchanged(t *testing.T) {
	runSeeds(t, faultCount, func(source *sourceSystem, cluster *simulatedCluster) {
		changes := source.drawChanges(editKindCount)
		cluster.afterOperation = func() {
			for _, id := range source.documents {
				assert.Equal(t, source.registers.canRead(id), cluster.registers.canRead(id), "%+v during %v", id, changes)
			}
		}
		source.sendUntilApplied(cluster.newWriter(), changes)
	})
}

func TestNoRevocationIsRefusedWithAnEdit(t *testing.T) {
	runSeeds(t, recordRefused, func(source *sourceSystem, cluster *simulatedCluster) {
		changes := source.drawChanges(changeKindCount)
		lines := source.sendRequest(cluster.newWriter(), changes)
		assert.False(t, slices.ContainsFunc(lines, func(line *Line) bool { return line.Err != nil && !document.IsEdit(line.Operation) }), "%v", changes)
		for _, id := range source.documents {
			assert.False(t, cluster.registers.canRead(id) && !source.registers.canRead(id), "%+v after %v", id, changes)
		}
	})
}

func TestItemsDescribeEachRegister(t *testing.T) {
	runSeeds(t, faultCount, func(source *sourceSystem, cluster *simulatedCluster) {
		changes := source.drawChanges(changeKindCount)
		for _, line := range source.sendRequest(cluster.newWriter(), changes) {
			operation, stored := line.Operation, cluster.registers[getRowID(line.Operation)]
			isSuperseded := line.Result.ACLResult == api.ResultSuperseded || line.Result.Result == api.ResultSuperseded && (operation.Kind == kindSetACL || isMembership(operation))
			assert.Equal(t, isSuperseded, line.IsSupersededByLaterLine, "line %d of %v, whose versions rise", line.Number, changes)
			assert.Equal(t, line.Err == nil, line.Result.Result != "", "%+v", line)
			assert.False(t, line.Result.ACLResult != "" && stored.ACL.Version < operation.Acl.Version, "%+v", line)
			assert.False(t, getCode(line) == "overloaded" && document.IsEdit(operation) && max(stored.Content.Version, stored.Attributes.Version) == operation.Version, "%+v", line)
			assert.False(t, getCode(line) == "overloaded" && line.Result.ACLResult == "" && operation.Acl != nil && stored.ACL.Version == operation.Acl.Version, "%+v", line)
		}
	})
}

func TestEarlierOfTwoPutsWithOneVersionWins(t *testing.T) {
	runSeeds(t, faultCount, func(source *sourceSystem, cluster *simulatedCluster) {
		changes := source.drawChanges(changeKindCount)
		earlier := source.drawPut(source.documents[0], []*pb.ACL{nil, source.drawACL()}[source.random.IntN(2)])
		later := newPut(earlier.Org, earlier.Id, earlier.Version, []*pb.ACL{nil, source.drawACL()}[source.random.IntN(2)])
		later.Content.Attributes = []byte("later")
		changes = append(slices.Insert(changes, source.random.IntN(len(changes)+1), earlier), later)
		source.sendWithRetries(cluster.newWriter(), changes)
		assert.Empty(t, cluster.registers[source.documents[0]].Content.Attributes, "after %v", changes)
	})
}
