package store_test

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

// failoverHistory is a random history in which any cluster takes mistakes, the first repairs them, and all exchange backups.
type failoverHistory struct{ upgradeHistory }

// sendMistakes sends no plausible removal, which can count as correct. The primary learns of each mistake from a feed.
func (h *failoverHistory) sendMistakes() {
	register := h.clusters[0].testRegister
	for _, index := range h.random.Perm(3) {
		version := h.mistakeOffset + 100*int64(index)
		mistake := register.newSignedWrite(version)
		if choice := h.random.IntN(4); choice == 0 && h.mistakeOffset == hugeVersion {
			mistake = register.newSignedWrite(-version)
		} else if choice == 1 && register.kind == contentKind {
			mistake = newAttributeUpdate("", register.id, version)
		}
		replayed := mistake.CloneVT()
		h.applyStep(h.drawWriter().registerCopy, mistake)
		replayed.FeedTimestamp = h.clusters[0].writer.State.Clock
		h.applyStep(h.clusters[0].registerCopy, replayed)
		h.importLines(h.drawWriter().registerCopy, h.drawWriter().exportLines())
	}
}

// repairNamedMistakes repairs with an interval that contains every mistake.
func (h *failoverHistory) repairNamedMistakes() {
	h.sendMistakes()
	primary, minVersion := h.clusters[0], h.mistakeOffset
	h.applyStep(primary.registerCopy, primary.newSignedWrite(minVersion+1000))
	h.importLines(h.drawWriter().registerCopy, primary.exportLines())
	// A repair can apply a mistaken removal, or be refused for a merged range.
	for range 5 {
		repair := primary.newSignedWrite(8)
		repair.MinStuckVersion, repair.StuckVersion = minVersion, getVersion(primary.readHighestValue())
		if repair.StuckVersion > 8 && h.applyStep(primary.registerCopy, repair).Outcome == outcomeOutdated {
			minVersion = 8
		}
	}
}

// repairRestoredRegister repairs without the mistake that the second cluster knows, but whose payload it lacks.
func (h *failoverHistory) repairRestoredRegister() {
	primary, standby := h.clusters[0], h.clusters[1]
	source := newRegisterCopy(h.t, primary.writer, primary.kind).writeVersions(hugeVersion)
	h.importLines(primary.registerCopy, source.exportLines())
	mistakeTarget := drawElement(h.random, source, newRegisterCopy(h.t, primary.writer, primary.kind))
	h.importLines(standby.registerCopy, mistakeTarget.writeVersions(drawElement[int64](h.random, 9, 20, 1000)).exportLines())
	h.importLines(standby.registerCopy, source.exportLines())
	primary.sendRepair(8, hugeVersion, hugeVersion)
}

func (h *failoverHistory) checkBackupExchange() {
	primary := h.clusters[0]
	isRepaired := func(target registerCopy) bool {
		return formatValues(target.readValues()...) == formatValues(primary.newSignedWrite(8))
	}
	h.requireProperty(isRepaired(primary.registerCopy), "the repair fails")
	for _, cluster := range h.clusters[1:] {
		h.requireProperty(h.importLines(cluster.registerCopy, primary.exportLines()) || isRepaired(cluster.registerCopy) ||
			h.mistakeOffset != hugeVersion && cluster.readHighestValue().Kind == pb.OperationKind_OPERATION_KIND_SET_ATTRIBUTES,
			"a cluster silently keeps a mistake")
	}
	for range 6 {
		source := h.drawWriter().registerCopy
		for range h.random.IntN(3) {
			restored := newRegisterCopy(h.t, source.writer, source.kind)
			h.requireProperty(!h.importLines(restored, source.exportLines()), "a restore reports a line")
			h.requireProperty(formatValues(restored.readValues()...) == formatValues(source.readValues()...), "a restore differs from its source")
			source = restored
		}
		for _, target := range []registerCopy{primary.restoreCopy(), primary.registerCopy} {
			h.importLines(target, source.exportLines())
			h.requireProperty(isRepaired(target), "a backup undoes the repair")
		}
		h.importLines(h.drawWriter().registerCopy, source.exportLines())
	}
}

func TestRandomBackupExchangesUndoNoRepair(t *testing.T) {
	for name, repairPrimary := range map[string]func(*failoverHistory){
		"named mistakes": (*failoverHistory).repairNamedMistakes, "omitted mistake": (*failoverHistory).repairRestoredRegister,
	} {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, 10, func(t *testing.T, random *rand.Rand) {
				t.Parallel()
				writer := storetest.OpenWriter(t, vfs.NewMem())
				for index := range 18 {
					h := &failoverHistory{upgradeHistory{&repairHistory{t: t, random: random}, drawElement[int64](random, 1000, hugeVersion), 0}}
					for i := range h.clusters {
						h.clusters[i] = &modelCluster{registerCopy: newRegisterCopy(t, writer, index%3).writeVersions(drawElement[int64](random, 1, 8))}
					}
					repairPrimary(h)
					h.checkBackupExchange()
				}
			})
		})
	}
}

func TestPlausibleWriteInsideAReplayedIntervalIsAppliedOrReported(t *testing.T) {
	runKinds(t, func(t *testing.T, newCopy func() registerCopy) {
		for _, signedVersion := range []int64{69, -69} {
			primary, standby := newCopy().writeVersions(50, 1000), newCopy().writeVersions(signedVersion)
			primary.sendRepair(8, 50, 1000)
			standby.applyOperations(primary.exportLines()...)
			require.NotZero(t, standby.restoreCopy().applyOperations(primary.exportLines()...).LostVersion)
			require.NotZero(t, primary.applyOperations(standby.exportLines()...).LostVersion)
			if signedVersion > 0 || primary.kind == memberKind {
				primary.requireValue(8)
				primary.writeVersions(signedVersion)
			}
			primary.requireValue(signedVersion)
			require.Zero(t, primary.applyOperations(standby.writeVersions(70).exportLines()...).LostVersion)
			primary.requireValue(70)
		}
	})
}

func TestRemovalFromPastWritesReachesTheRepairedCluster(t *testing.T) {
	for _, kind := range []int{contentKind, aclKind} {
		source := newCopyFactory(t, kind)().writeVersions(7, hugeVersion)
		primary := source.restoreCopy()
		primary.sendRepair(8, hugeVersion, hugeVersion)
		standby := source.writeVersions(-9).restoreCopy()
		standby.applyOperations(primary.exportLines()...)
		primary.applyOperations(standby.exportLines()...)
		primary.requireValue(-9)
	}
}

func TestMistakeThatRecordVersion2SparedUndoesNoRepair(t *testing.T) {
	runKinds(t, func(t *testing.T, newCopy func() registerCopy) {
		primary, former := newCopy().writeVersions(hugeVersion, hugeVersion+9), newCopy().writeVersions(hugeVersion)
		primary.sendRepair(8, hugeVersion, hugeVersion+9)
		former.runWithRecordVersion(intervalRecordVersion, func() { former.applyOperations(primary.exportLines()...) })
		require.NotZero(t, primary.applyOperations(former.exportLines()...).LostVersion)
		primary.requireValue(8)
	})
}

func TestSparedRemovalWithAnImplausibleVersionIsReported(t *testing.T) {
	former := newCopyFactory(t, memberKind)().writeVersions(7, -hugeVersion)
	primary := former.restoreCopy().writeVersions(-hugeVersion - 9)
	require.Equal(t, outcomeApplied, primary.sendRepair(7, 7, hugeVersion+9).Outcome)
	require.EqualValues(t, 7, former.applyOperations(primary.exportLines()...).LostVersion)
}

func TestIncrementsRestoreAWriteBetweenTwoRepairs(t *testing.T) {
	runKinds(t, func(t *testing.T, newCopy func() registerCopy) {
		primary, former := newCopy().writeVersions(7, hugeVersion), newCopy().writeVersions(7, hugeVersion+9)
		primary.sendRepair(6, 6, hugeVersion)
		former.sendRepair(6, 6, hugeVersion+9)
		copies := []registerCopy{primary.restoreCopy(), primary.writeVersions(8).restoreCopy()}
		primary.applyOperations(former.exportLines()...)
		for _, restored := range copies {
			require.Zero(t, restored.applyOperations(primary.exportLines()...).LostVersion)
			restored.requireValue(8)
		}
	})
}

func TestWriteThatBringsARepairAndIsVoidedByAnEarlierOneIsReported(t *testing.T) {
	runKinds(t, func(t *testing.T, newCopy func() registerCopy) {
		for _, signedVersion := range []int64{9, -9} {
			former, primary := newCopy().writeVersions(7, hugeVersion), newCopy().writeVersions(hugeVersion+9)
			former.sendRepair(7, 7, hugeVersion)
			restored := former.restoreCopy()
			primary.sendRepair(signedVersion, 0, hugeVersion+9)
			for _, target := range []registerCopy{former, restored} {
				require.EqualValues(t, 9, target.applyOperations(primary.exportLines()...).LostVersion)
			}
		}
	})
}

func TestRepairsThatDiscardEachOthersValuesAreReported(t *testing.T) {
	runKinds(t, func(t *testing.T, newCopy func() registerCopy) {
		former, primary := newCopy().writeVersions(7, hugeVersion+9), newCopy().writeVersions(7)
		former.sendRepair(7, 7, hugeVersion+9)
		for _, stuckVersion := range []int64{hugeVersion, hugeVersion + 1} {
			primary.writeVersions(stuckVersion).sendRepair(7, 7, stuckVersion)
		}
		require.EqualValues(t, 7, former.restoreCopy().applyOperations(primary.exportLines()...).LostVersion)
		require.EqualValues(t, 7, primary.restoreCopy().applyOperations(former.exportLines()...).LostVersion)
	})
}

func TestValueThatTheRepairOfAVoidMistakeDiscardsIsReported(t *testing.T) {
	runKinds(t, func(t *testing.T, newCopy func() registerCopy) {
		former, primary := newCopy().writeVersions(7, 1000), newCopy().writeVersions(5000)
		former.sendRepair(7, 7, 1000)
		primary.sendRepair(8, 0, 5000)
		require.EqualValues(t, 8, primary.restoreCopy().applyOperations(former.writeVersions(5000).exportLines()...).LostVersion)
	})
}

func TestSparedRemovalIsReportedIfTheRepairDiscardedAnEqualOne(t *testing.T) {
	for removalVersion, expectedLostVersion := range map[int64]int64{1000: 7, 9: 0} {
		newCopy := newCopyFactory(t, memberKind)
		former, primary := newCopy().writeVersions(7, -removalVersion), newCopy().writeVersions(7, -1000, -2000)
		require.Equal(t, outcomeApplied, primary.sendRepair(7, 7, 2000).Outcome)
		standby := former.restoreCopy()
		require.Equal(t, expectedLostVersion, former.applyOperations(primary.exportLines()...).LostVersion)
		require.Equal(t, expectedLostVersion, primary.applyOperations(former.exportLines()...).LostVersion)
		for _, target := range []registerCopy{standby, newCopy(), former} {
			require.Zero(t, target.applyOperations(former.exportLines()...).LostVersion)
		}
	}
}
