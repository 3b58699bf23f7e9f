package store_test

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

const contentKind, aclKind, memberKind = 0, 1, 2

// newValue returns a removal if payload is empty.
func (r testRegister) newValue(version int64, payload string) *pb.Operation {
	switch {
	case r.kind == memberKind:
		return storetest.NewMembership(r.org, r.id, "user:u", version, payload != "")
	case r.kind == aclKind:
		return &pb.Operation{
			Kind: pb.OperationKind_OPERATION_KIND_SET_ACL, Org: r.org, Id: r.id, Version: version, Acl: &pb.ACL{Version: version, Allow: strings.Fields(payload)},
		}
	case payload == "":
		return storetest.NewDelete(r.org, r.id, version)
	default:
		put := storetest.NewPut(r.org, r.id, version, payload, nil)
		put.Content.Attributes = fmt.Append(nil, version)
		return put
	}
}

func (r testRegister) isReset(line *pb.Operation) bool {
	return line.Kind == pb.OperationKind_OPERATION_KIND_RESET_CONTENT+pb.OperationKind(r.kind)
}

func getVersion(operation *pb.Operation) int64 {
	return cmp.Or(operation.GetVersion(), operation.GetAcl().GetVersion())
}

func isRemoval(operation *pb.Operation) bool {
	return operation.GetContent() == nil && len(operation.GetAcl().GetAllow()) == 0 && operation.GetKind() != pb.OperationKind_OPERATION_KIND_ADD_MEMBER
}

// getRank orders writes by version, and a delete or a member's removal after another write.
func getRank(operation *pb.Operation) int64 {
	if isRemoval(operation) && operation.GetAcl() == nil {
		return 2*getVersion(operation) + 1
	}
	return 2 * getVersion(operation)
}

// registerCopy is one cluster's copy of a register. Copies differ in their organizations, so they can share a store and its clock.
type registerCopy struct {
	testRegister
	t              *testing.T
	writer         *storetest.Writer
	firstTimestamp uint64
	// hasUnmarkedFeed omits the repairs from the feed while the record version is 0, as release 0.1.0 did.
	hasUnmarkedFeed bool
}

func newRegisterCopy(t *testing.T, writer *storetest.Writer, kind int) registerCopy {
	writer.State.Clock++
	return registerCopy{testRegister{kind, fmt.Sprint("org", writer.State.Clock), "d"}, t, writer, writer.State.Clock, false}
}

// applyOperations returns the result of the last operation.
func (c registerCopy) applyOperations(operations ...*pb.Operation) (result *pb.WriteResult) {
	for _, operation := range operations {
		operation = operation.CloneVT()
		operation.Org = c.org
		// The positions of two records are not adjacent.
		c.writer.State.Clock++
		result, _ = c.writer.ApplyOperation(operation)
	}
	return result
}

func (c registerCopy) exportLines() (lines []*pb.Operation) {
	snapshot := c.writer.NewSnapshot(storetest.Partition)
	page, err := snapshot.ReadChanges(&pb.ReadChangesRequest{Org: c.org, Limit: 10, MaxBytes: 1 << 20, FirstTimestamp: c.firstTimestamp, LastTimestamp: math.MaxUint64})
	require.NoError(c.t, cmp.Or(err, snapshot.Close()))
	for _, change := range page.Changes {
		if change.Operation.FeedTimestamp = change.Timestamp; c.writer.RecordVersion == 0 && c.hasUnmarkedFeed {
			change.Operation.Repair = nil
		}
		lines = append(lines, change.Operation)
	}
	return lines
}

// readValues returns the register's write and then its attribute update, as far as they exist.
func (c registerCopy) readValues() (values []*pb.Operation) {
	for _, line := range c.exportLines() {
		if !c.isReset(line) {
			values = append(values, line)
		}
	}
	slices.SortFunc(values, func(a, b *pb.Operation) int { return cmp.Compare(getVersion(a), getVersion(b)) })
	return values
}

// readHighestValue returns nil for an unwritten register.
func (c registerCopy) readHighestValue() *pb.Operation {
	if values := c.readValues(); len(values) > 0 {
		return values[len(values)-1]
	}
	return nil
}

func formatValues(values ...*pb.Operation) (text string) {
	for _, value := range values {
		text += fmt.Sprintf("%s %d %q %q %v;", value.Kind, getVersion(value), value.Content.GetText(), value.Content.GetAttributes(), value.Acl.GetAllow())
	}
	return text
}

// modelCluster adds to a copy what its clients know.
type modelCluster struct {
	registerCopy
	// lines holds every line that its feed has had.
	lines []*pb.Operation
	// directWrites holds those that it has acknowledged, and that no operator has called a mistake.
	directWrites []*pb.Operation
	lostVersion  int64
}

// repairHistory is a random history of one register on three clusters.
type repairHistory struct {
	t        *testing.T
	random   *rand.Rand
	clusters [3]*modelCluster
	// hasOneWriter means that only the first cluster takes direct writes and repairs.
	hasOneWriter  bool
	sourceVersion int64
	steps         []any
}

func drawElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

func (h *repairHistory) requireProperty(isSatisfied bool, violation string) {
	if h.t.Helper(); !isSatisfied {
		h.t.Fatalf("%s after these steps:%s", violation, fmt.Sprintln(h.steps...))
	}
}

func (h *repairHistory) applyStep(target registerCopy, operation *pb.Operation) *pb.WriteResult {
	result := target.applyOperations(operation)
	h.steps = append(h.steps, "\n", target.org, operation, "=>", result)
	return result
}

func (h *repairHistory) drawWriter() *modelCluster {
	if h.hasOneWriter {
		return h.clusters[0]
	}
	return drawElement(h.random, h.clusters[:]...)
}

func (h *repairHistory) sendWrite(offset int64) {
	h.sourceVersion += drawElement[int64](h.random, 1, 1, 2, 9)
	version, register := h.sourceVersion+offset, h.clusters[0].testRegister
	write := register.newValue(version, drawElement(h.random, "", "text", fmt.Sprint("text", version)))
	if register.kind == contentKind && h.clusters[0].writer.RecordVersion > 0 && h.random.IntN(4) == 0 {
		write = newAttributeUpdate(register.org, register.id, version)
	}
	for _, cluster := range slices.Compact([]*modelCluster{h.drawWriter(), h.drawWriter()}) {
		if h.applyStep(cluster.registerCopy, write).Outcome != pb.Outcome_OUTCOME_VERSION_CONFLICT {
			cluster.directWrites = append(cluster.directWrites, write)
		}
	}
}

func (h *repairHistory) sendRepair() {
	cluster := h.drawWriter()
	repair := cluster.newValue(h.sourceVersion-drawElement[int64](h.random, 0, 0, 1), drawElement(h.random, "", "text", fmt.Sprint("repair", len(h.steps))))
	if repair.StuckVersion = getVersion(cluster.readHighestValue()); repair.StuckVersion <= repair.Version {
		return
	}
	repair.MinStuckVersion = drawElement(h.random, 0, repair.Version, repair.Version+1, min(h.sourceVersion+3, repair.StuckVersion))
	result := h.applyStep(cluster.registerCopy, repair)
	if result.Outcome == pb.Outcome_OUTCOME_REPAIR_OUTDATED && result.MinStuckVersion != 0 && h.random.IntN(2) == 0 {
		repair = repair.CloneVT()
		repair.MinStuckVersion = result.MinStuckVersion
		result = h.applyStep(cluster.registerCopy, repair)
		h.requireProperty(result.Version < repair.StuckVersion, "the suggested min_stuck_version fails")
	}
	if result.LostVersion != 0 {
		h.requireProperty(isRemoval(cluster.readHighestValue()), "a repair discards unnamed writes for another reason than a removal")
		cluster.directWrites = slices.DeleteFunc(cluster.directWrites, func(write *pb.Operation) bool { return write.Version > 1e9 })
	}
	if result.Version < repair.StuckVersion {
		cluster.directWrites = append(slices.DeleteFunc(cluster.directWrites, func(write *pb.Operation) bool {
			return write.Version >= cmp.Or(repair.MinStuckVersion, repair.StuckVersion) && write.Version <= repair.StuckVersion
		}), repair)
	}
}

func (h *repairHistory) replayLine(target registerCopy, line *pb.Operation) *pb.WriteResult {
	result := h.applyStep(target, line)
	h.requireProperty(!h.hasOneWriter || result.Outcome <= pb.Outcome_OUTCOME_SUPERSEDED, "a line of the same history is refused")
	return result
}

func (h *repairHistory) replayRandomLine() {
	cluster, source := drawElement(h.random, h.clusters[:]...), drawElement(h.random, h.clusters[:]...)
	if len(source.lines) > 0 {
		previous := formatValues(cluster.readValues()...)
		lostVersion := h.replayLine(cluster.registerCopy, drawElement(h.random, source.lines...)).LostVersion
		cluster.lostVersion = max(cluster.lostVersion, lostVersion)
		h.requireProperty(!h.hasOneWriter || cluster != h.clusters[0] || formatValues(cluster.readValues()...) == previous, "a replay changes its own source")
		h.requireProperty(!h.hasOneWriter || cluster != h.clusters[0] || source != cluster || lostVersion == 0, "a cluster's own line reports a lost write")
	}
}

func (h *repairHistory) checkDirectWrites() {
	for _, cluster := range h.clusters {
		cluster.lines = append(cluster.lines, cluster.exportLines()...)
		rank := getRank(cluster.readHighestValue())
		for _, write := range cluster.directWrites {
			isReported := cluster.kind != memberKind && getRank(write) <= 2*cluster.lostVersion
			h.requireProperty(getRank(write) <= rank || isReported, "an acknowledged direct write is undone")
		}
	}
}

func (h *repairHistory) checkConvergence() {
	source := h.clusters[0]
	for _, clusters := range [][]*modelCluster{h.clusters[:1], h.clusters[:]} {
		lines, copied := source.exportLines(), newRegisterCopy(h.t, source.writer, source.kind)
		for range 12 {
			if candidates := drawElement(h.random, clusters...).lines; len(candidates) > 0 {
				lines = append(lines, drawElement(h.random, candidates...))
			}
		}
		for _, index := range h.random.Perm(len(lines)) {
			h.requireProperty(h.replayLine(copied, lines[index]).LostVersion == 0 || len(clusters) > 1, "a replay of one feed reports a lost write")
		}
		h.requireProperty(formatValues(copied.readValues()...) == formatValues(source.readValues()...), "one history does not converge")
	}
}

// readRepair returns that of the highest value. It replaces an original timestamp that is the position of this feed's reset by a constant.
func (c registerCopy) readRepair() *pb.Repair {
	repair := c.readHighestValue().GetRepair()
	if slices.ContainsFunc(c.exportLines(), func(line *pb.Operation) bool {
		return c.isReset(line) && line.FeedTimestamp == repair.GetOriginalTimestamp()
	}) {
		repair.OriginalTimestamp = math.MaxUint64
	}
	return repair
}

// checkRestores requires that a copy of each cluster has the same repairs, and that its repair undoes no write that the cluster has acknowledged.
func (h *repairHistory) checkRestores() {
	for _, cluster := range h.clusters {
		restored, stuck := cluster.restoreCopy(), cluster.readHighestValue()
		h.requireProperty(restored.readRepair().EqualVT(cluster.readRepair()), "a restored copy has other repairs")
		if getVersion(stuck) < 1e9 || !slices.ContainsFunc(cluster.directWrites, func(write *pb.Operation) bool { return write.Version < 1e7 }) {
			continue
		}
		repair := cluster.newValue(h.sourceVersion-h.random.Int64N(min(h.sourceVersion, 10)), "restored")
		repair.MinStuckVersion, repair.StuckVersion = getVersion(stuck), getVersion(stuck)
		h.applyStep(restored, repair)
		rank := getRank(restored.readHighestValue())
		for _, write := range cluster.directWrites {
			h.requireProperty(write.Version >= repair.StuckVersion || getRank(write) <= rank, "the repair of a restored copy undoes a write of its source")
		}
	}
}

func (h *repairHistory) checkRepairability() {
	for _, cluster := range h.clusters {
		repair := cluster.newValue(h.sourceVersion+1, "final")
		repair.MinStuckVersion, repair.StuckVersion = repair.Version, math.MaxInt64
		for attemptCount := 0; repair.StuckVersion > repair.Version; attemptCount++ {
			h.requireProperty(attemptCount <= 5, "no sequence of repairs succeeds")
			repair.StuckVersion = h.applyStep(cluster.registerCopy, repair.CloneVT()).Version
		}
	}
}

func TestRandomHistoriesOfRepairsAndReplays(t *testing.T) {
	runSeeds(t, 30, func(t *testing.T, random *rand.Rand) {
		t.Parallel()
		writer := storetest.OpenWriter(t, vfs.NewMem())
		for index := range 60 {
			h := &repairHistory{t: t, random: random, hasOneWriter: index%2 == 0, sourceVersion: 2}
			for i := range h.clusters {
				h.clusters[i] = &modelCluster{registerCopy: newRegisterCopy(t, writer, index%3)}
			}
			for range 24 {
				switch random.IntN(9) {
				case 0, 1:
					h.sendWrite(0)
				case 2, 3:
					h.sendWrite(drawElement[int64](random, 3, 6, 20, 1e3, 1e6, 1e9))
				case 4, 5:
					h.sendRepair()
				default:
					h.replayRandomLine()
				}
				h.checkDirectWrites()
			}
			if h.hasOneWriter {
				h.checkConvergence()
			}
			h.checkRestores()
			h.checkRepairability()
		}
	})
}
