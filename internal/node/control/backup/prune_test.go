package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/base/repository"
)

// Every set of manifests before the latest is unreadable in turn. Backup N is 6 - N hours old.
func TestPruningNeedsEvidenceOfAge(t *testing.T) {
	firstSequences := []uint64{1, 1, 3, 3, 5, 6}
	for damagedBits := range 1 << (len(firstSequences) - 1) {
		f := newFixture(t)
		isDamaged := func(index int) bool { return damagedBits&(1<<index) != 0 }
		for index, firstSequence := range firstSequences {
			if f.addBackup(uint64(index+1), firstSequence, time.Duration(5-index)*time.Hour); isDamaged(index) {
				f.damageObject("backups/*-%d", index+1)
			}
		}
		for oldCount := range len(firstSequences) + 1 {
			// A backup is provably old if it, or a later one, is old and readable.
			keptIndex := oldCount
			for keptIndex > 0 && isDamaged(keptIndex-1) {
				keptIndex--
			}
			if keptIndex = min(keptIndex, len(firstSequences)-1); isDamaged(keptIndex) {
				keptIndex = max(keptIndex-1, 0)
			}
			actual, err := f.newJob().findFirstNeededSequence(t.Context(), time.Now().Add(time.Duration(oldCount-5)*time.Hour-30*time.Minute))
			require.NoError(t, err)
			require.Equal(t, firstSequences[keptIndex], max(actual, 1), "damaged: %05b, old backups: %d", damagedBits, oldCount)
		}
	}
}

func TestReplacedSchedulePrunesNothing(t *testing.T) {
	f := newFixture(t)
	f.addBackup(1, 1, time.Hour)
	f.addBackup(2, 2, 0)
	schedule := &pb.BackupSchedule{Url: f.url, IntervalSeconds: 2, KeepSeconds: 2}
	for expectedCount, current := range []*pb.BackupSchedule{{Url: f.url, IntervalSeconds: 2}, schedule} {
		f.updateMap(func(next *pb.ClusterMap) { next.BackupSchedules = []*pb.BackupSchedule{current} })
		require.NoError(t, f.maintainRepository(t.Context(), schedule))
		require.Len(t, f.findObjects("backups/*"), 2-expectedCount)
	}
}

// The last two backups of each case are recent, and the one before them was taken with a clock that was 30 days late.
func TestWrongClockOfOneBackupPrunesNoRecentBackup(t *testing.T) {
	const month = 30 * 24 * time.Hour
	for firstAge, expectedCount := range map[time.Duration]uint64{time.Hour: 0, -time.Hour: 0, month: 3, -month: 3} {
		f := newFixture(t)
		for index, age := range []time.Duration{firstAge, firstAge, month, 0, 0} {
			f.addBackup(uint64(index+1), uint64(index+1), age)
		}
		prunedCount, err := f.newJob().pruneBackups(t.Context(), 168*3600, func(minSequence uint64) (uint64, error) { return minSequence, nil })
		require.NoError(t, err)
		require.Equal(t, expectedCount, prunedCount, "firstAge=%s", firstAge)
	}
}

func (f *fixture) addOmittingBackup(sequence uint64, omittedOrgs ...string) {
	f.addManifest(&pb.BackupManifest{Kind: repository.KindBackup, Sequence: sequence, FirstSequence: sequence, CutId: sequence, OmittedOrgs: omittedOrgs})
}

// No restore is running, as after an activation. Backup 3 is an increment of backup 2.
func TestPruningKeepsTheLastBackupOfEachOmittedOrg(t *testing.T) {
	f := newFixture(t)
	requirePrunedCount := func(expected uint64) {
		actual, err := f.newJob().pruneBackups(t.Context(), 0, func(minSequence uint64) (uint64, error) { return minSequence, nil })
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
	for index, firstSequence := range []uint64{1, 2, 2} {
		f.addBackup(uint64(index+1), firstSequence, time.Hour)
	}
	f.addOmittingBackup(4, "acme", "globex")
	f.damageObject("backups/*-%d", 4)
	f.addOmittingBackup(5, "acme")
	f.addOmittingBackup(6, "acme", "globex")
	requirePrunedCount(1)
	requirePrunedCount(0)
	f.addOmittingBackup(7, "globex")
	requirePrunedCount(3)
	f.addOmittingBackup(8)
	requirePrunedCount(3)
}

func TestScheduleFailsAndKeepsTheLastBackupOfAScopeThatARecoveryHasClosed(t *testing.T) {
	for id, isRecovered := range map[string]bool{"recovered-1-0": true, "restore-1": false, "recovered-acme": false, "recovered-2027-01-10": false} {
		f := newFixture(t)
		f.addBackup(1, 1, time.Hour)
		f.addOmittingBackup(2, "acme")
		schedule := &pb.BackupSchedule{Url: f.url, IntervalSeconds: 2, KeepSeconds: 2}
		f.updateMap(func(next *pb.ClusterMap) {
			next.BackupSchedules = []*pb.BackupSchedule{schedule}
			next.Configuration.Restores = []*pb.Restore{{Id: id, Org: "acme", Phase: pb.RestorePhase_RESTORE_PHASE_IDLE}}
		})
		require.NoError(t, f.maintainRepository(t.Context(), schedule))
		require.Equal(t, isRecovered, len(f.findObjects("backups/*")) == 2, id)
		list, err := f.ChangeBackupSchedules(t.Context(), &pb.ChangeBackupSchedulesRequest{})
		require.NoError(t, err)
		require.Equal(t, isRecovered, list.Schedules[0].Failure != "", id)
	}
}
