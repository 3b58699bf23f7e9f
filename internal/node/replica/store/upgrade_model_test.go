package store_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/store"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

// upgradeHistory is a random history of a primary that passes through all record versions. Its standby imports
// increments in order, and the third cluster takes only correct direct writes.
type upgradeHistory struct {
	*repairHistory
	// mistakeOffset is added to the version of a mistaken write.
	mistakeOffset     int64
	importedTimestamp uint64
}

// importLines reports whether a line is refused or has a lost version.
func (h *upgradeHistory) importLines(target registerCopy, lines []*pb.Operation) (isReported bool) {
	for index, line := range lines {
		if line = line.CloneVT(); target.writer.RecordVersion == 0 {
			line.FeedTimestamp = 0
		} else if line.Repair != nil && target.writer.RecordVersion == 1 {
			line.Repair.HasValue = false
		}
		result := h.applyStep(target, line)
		// The router withdraws the lost version of a pending reset whose value follows.
		next := lines[min(index+1, len(lines)-1)]
		hasValue := target.isReset(line) && !target.isReset(next) && next.Kind != pb.OperationKind_OPERATION_KIND_SET_ATTRIBUTES &&
			next.FeedTimestamp > line.FeedTimestamp && result.LostVersion == result.Version
		isReported = isReported || result.LostVersion != 0 && !hasValue || result.Outcome > outcomeSuperseded
	}
	return isReported
}

func (h *upgradeHistory) exportIncrement(afterTimestamp uint64) []*pb.Operation {
	return slices.DeleteFunc(h.clusters[0].exportLines(), func(line *pb.Operation) bool { return line.FeedTimestamp <= afterTimestamp })
}

func (h *upgradeHistory) runStep() {
	primary, standby, other := h.clusters[0], h.clusters[1], h.clusters[2]
	previousClock := primary.writer.State.Clock
	switch h.random.IntN(9) {
	case 0, 1:
		h.sendWrite(0)
	case 2, 3:
		h.sendWrite(h.mistakeOffset)
	case 4, 5:
		if getVersion(primary.readHighestValue()) > h.sourceVersion {
			h.sourceVersion += 2
			h.sendRepair()
		}
	case 6:
		h.sourceVersion++
		h.applyStep(other.registerCopy, other.newSignedWrite(drawElement(h.random, h.sourceVersion, -h.sourceVersion)))
	default:
		h.importLines(standby.registerCopy, h.exportIncrement(h.importedTimestamp))
		h.importedTimestamp = primary.writer.State.Clock
	}
	primary.lines = append(primary.lines, h.exportIncrement(previousClock)...)
}

// hasUnmarkedSecondMistake reports whether a line of release 0.1.0 follows a reset, but equals that of an outdated copy.
func (h *upgradeHistory) hasUnmarkedSecondMistake() bool {
	lines := h.clusters[0].lines
	index := slices.IndexFunc(lines, h.clusters[0].isReset)
	return index >= 0 && slices.ContainsFunc(lines[index:], func(line *pb.Operation) bool { return line.Repair == nil && getVersion(line) > hugeVersion })
}

func (h *upgradeHistory) checkImports() {
	primary, standby, other := h.clusters[0], h.clusters[1], h.clusters[2]
	expected, isImplausible := formatValues(primary.readValues()...), h.mistakeOffset == hugeVersion
	isEqual := func(target registerCopy) bool { return formatValues(target.readValues()...) == expected }

	restored := newRegisterCopy(h.t, primary.writer, primary.kind)
	isReported := h.importLines(restored, primary.lines)
	h.requireProperty(!isReported || h.hasUnmarkedSecondMistake(), "a restore in order reports a lost write")
	h.requireProperty(isReported || isEqual(restored), "a restore in order differs from its source")

	lines, reordered := slices.Clone(primary.lines), newRegisterCopy(h.t, primary.writer, primary.kind)
	h.random.Shuffle(len(lines), func(a, b int) { lines[a], lines[b] = lines[b], lines[a] })
	h.requireProperty(h.importLines(reordered, lines) || isEqual(reordered), "a restore in another order silently differs from its source")

	isReported = h.importLines(primary.registerCopy, lines)
	h.requireProperty(isEqual(primary.registerCopy), "a cluster's own backups change it")
	h.requireProperty(!isReported || !isImplausible, "a cluster's own backups report a lost write")

	outdated := newRegisterCopy(h.t, primary.writer, primary.kind)
	h.importLines(outdated, primary.lines[:h.random.IntN(len(lines)+1)])
	h.requireProperty(h.importLines(primary.registerCopy, outdated.exportLines()) && !isImplausible && isRemoval(primary.readValues()[0]) ||
		isEqual(primary.registerCopy), "the backup of an outdated copy changes its source")

	h.requireProperty(h.importLines(standby.registerCopy, primary.lines) || isEqual(standby.registerCopy), "a standby silently differs from its primary")

	rank := getRank(other.readHighestValue())
	h.importLines(other.registerCopy, restored.exportLines())
	h.requireProperty(getRank(other.readHighestValue()) >= rank, "an import undoes a direct write")
	h.requireProperty(h.importLines(other.registerCopy, primary.lines) && other.kind != memberKind || getRank(other.readHighestValue()) >= rank,
		"older backups undo a direct write")
}

func TestRandomHistoriesAcrossUpgrades(t *testing.T) {
	runSeeds(t, 20, func(t *testing.T, random *rand.Rand) {
		t.Parallel()
		writer := storetest.OpenWriter(t, vfs.NewMem())
		for index := range 30 {
			h := &upgradeHistory{&repairHistory{t: t, random: random, hasOneWriter: true, sourceVersion: 2}, drawElement[int64](random, 1000, hugeVersion), 0}
			for i := range h.clusters {
				h.clusters[i] = &modelCluster{registerCopy: newRegisterCopy(t, writer, index%3)}
				h.clusters[i].hasUnmarkedFeed = true
			}
			for writer.RecordVersion = range uint32(store.RecordFormatVersion + 1) {
				h.steps = append(h.steps, "\nrecord version", writer.RecordVersion)
				for range drawElement(random, 0, 3, 8) {
					h.runStep()
				}
			}
			h.checkImports()
			h.checkRepairability()
		}
	})
}
