package generation

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/load/diskspace"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

type sizedFS struct {
	vfs.FS
	availableBytes, measurementCount atomic.Uint64
}

func (f *sizedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	f.measurementCount.Add(1)
	return vfs.DiskUsage{AvailBytes: f.availableBytes.Load(), TotalBytes: 1 << 30}, nil
}

func (f *fixture) listStoredOrgs() (names []string) {
	files, _ := f.index.files.listFiles()
	for _, file := range files {
		for _, entry := range file.entries {
			names = append(names, entry.Org)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(names)))
}

func (f *fixture) persistUntilStored(expectedOrgs ...string) {
	require.Eventually(f, func() bool {
		f.index.startPersist(math.MaxInt64)
		return slices.Equal(f.listStoredOrgs(), expectedOrgs)
	}, testTimeout, 10*time.Millisecond)
}

// newFixtureWithSharedFile has the organizations "erased" and "kept" in one file.
func newFixtureWithSharedFile(t *testing.T) (*fixture, *sizedFS) {
	f, filesystem := newFixture(t), &sizedFS{FS: vfs.Default}
	filesystem.availableBytes.Store(1 << 30)
	f.indexer.space = diskspace.NewReservationTracker(filesystem, f.indexer.Directory)
	f.applyOperation(storetest.NewPut("erased", "d", 1, "text", nil))
	f.applyOperation(storetest.NewPut("kept", "d", 1, "text", nil))
	f.reopenGeneration(false)
	f.waitUntilBuilt()
	f.persistUntilStored("erased", "kept")
	return f, filesystem
}

func (f *fixture) eraseOrg(name string) {
	f.applyOperation(&pb.Operation{Kind: pb.OperationKind_OPERATION_KIND_ERASE_ORG, Org: name, Version: 1, Range: keyspace.GetOrgRange(name).Encode()})
}

func TestReserveTakesNoNewSegmentButAllowsAnErasure(t *testing.T) {
	f, filesystem := newFixtureWithSharedFile(t)
	filesystem.availableBytes.Store(200 << 20)
	for index := range 2000 {
		f.applyOperation(storetest.NewPut(org, fmt.Sprint(index), 1, strings.Repeat(fmt.Sprint("word", index, " "), 200), nil))
	}
	f.requireIndexEqualsStore()
	f.eraseOrg("erased")
	f.persistUntilStored("kept")
	// A restart indexes in memory what it has lost.
	f.reopenGeneration(false)
	f.requireIndexEqualsStore()
	require.Equal(t, []string{"kept"}, f.listStoredOrgs())

	filesystem.availableBytes.Store(1 << 30)
	f.persistUntilStored("kept", org)
	f.waitUntilBuilt()
}

// newLowDiskFixture has 1 MiB of text, and a disk with one byte more than its reserve.
func newLowDiskFixture(t *testing.T) (*fixture, *sizedFS) {
	f, filesystem := newFixture(t), &sizedFS{FS: vfs.Default}
	f.stopMaintenance()
	filesystem.availableBytes.Store(256<<20 + 1)
	f.indexer.space = diskspace.NewReservationTracker(filesystem, f.indexer.Directory)
	f.replaceTexts(16, 1, strings.Repeat("one two ", 8<<10))
	f.reopenGeneration(true)
	return f, filesystem
}

func TestBuildStaysPausedOnLowDiskOnceItsGenerationIsReady(t *testing.T) {
	f, filesystem := newLowDiskFixture(t)
	filesystem.availableBytes.Store(300 << 20)
	f.indexer.isDiskFull.Store(true)
	ix := f.index
	hasParkedUnit := func() bool {
		ix.mutex.RLock()
		defer ix.mutex.RUnlock()
		return len(ix.parked[claimClass]) > 0
	}
	ix.SetSettings(newUnreadySettings())
	f.waitUntil("a unit is parked", hasParkedUnit)
	ix.SetSettings(newSettings(false))
	require.True(t, hasParkedUnit())
	f.reopenGeneration(false)
	ix = f.index
	f.waitUntil("a unit is parked after a restart", hasParkedUnit)

	// The lag of an organization outside the scan would refuse its puts.
	f.applyOperation(storetest.NewPut("added", "d", 1, "text", nil))
	view, err := ix.PinView(t.Context(), "added", testTimeout)
	require.NoError(t, err)
	defer view.Release()
	require.False(t, view.IsStale)

	filesystem.availableBytes.Store(1 << 30)
	f.indexer.isDiskFull.Store(false)
	ix.resumeJobs()
	f.requireIndexEqualsStore()
	require.False(t, ix.bulk.hasBuildMarker())
}

func TestReplayedCreationOfFinishedBuildIsNotPausedOnLowDisk(t *testing.T) {
	for _, availableBytes := range []uint64{200 << 20, 400 << 20} {
		f, filesystem := newLowDiskFixture(t)
		filesystem.availableBytes.Store(1 << 30)
		f.index.SetSettings(newUnreadySettings())
		f.requireIndexEqualsStore()
		files, _ := f.index.files.listFiles()
		require.NotEmpty(t, files)
		f.index.Close()
		for _, file := range files {
			require.NoError(t, filesystem.RemoveAll(file.path))
		}

		filesystem.availableBytes.Store(availableBytes)
		f.indexer.isDiskFull.Store(true)
		var err error
		f.index, err = f.indexer.Open(storetest.Partition, f.peers, f.catalog, keyspace.Timestamp(f.writer.State.Clock), newUnreadySettings())
		require.NoError(t, err)
		f.index.SetSettings(newSettings(false))
		f.requireIndexEqualsStore()
	}
}

func TestLostDirectoryOfActiveGenerationIsIndexedOnLowDisk(t *testing.T) {
	f, filesystem := newLowDiskFixture(t)
	f.index.Close()
	require.NoError(t, filesystem.RemoveAll(f.index.files.directory))
	filesystem.availableBytes.Store(400 << 20)
	f.indexer.isDiskFull.Store(true)
	replayed := newUnreadySettings()
	replayed.IsActiveInMap = true
	var err error
	f.index, err = f.indexer.Open(storetest.Partition, f.peers, f.catalog, keyspace.Timestamp(f.writer.State.Clock), replayed)
	require.NoError(t, err)
	require.False(t, f.index.bulk.isBuild.Load())
	f.index.SetSettings(newSettings(false))
	f.requireIndexEqualsStore()
}

func TestUnitOfBuildWaitsUntilItFitsOutsideTheReserve(t *testing.T) {
	f, filesystem := newLowDiskFixture(t)
	f.index.SetSettings(newUnreadySettings())
	f.waitUntil("a claim is repeated", func() bool { return filesystem.measurementCount.Load() > 3 || len(f.listStoredOrgs()) > 0 })
	require.Empty(t, f.listStoredOrgs())
	filesystem.availableBytes.Store(1 << 30)
	f.requireIndexEqualsStore()
	require.Equal(t, []string{org}, f.listStoredOrgs())
	f.waitUntil("all claims are released", func() bool { return f.indexer.space.ClaimSpace(768<<20-1, diskspace.Usage.AllowsEdits) == nil })
}

func TestErasedOrgLeavesTheFilesOfADiskWithoutFreeSpace(t *testing.T) {
	f, filesystem := newFixtureWithSharedFile(t)
	filesystem.availableBytes.Store(0)
	f.eraseOrg("erased")
	f.waitUntil("no file has the erased organization", func() bool {
		f.index.startPersist(0)
		return !f.hasFileWith("erased")
	})
	filesystem.availableBytes.Store(1 << 30)
	f.persistUntilStored("kept")
	require.True(t, f.hasFileWith("kept"))
}

func TestChildOfPausedBuildHasBuildMarker(t *testing.T) {
	f, _ := newLowDiskFixture(t)
	f.index.SetSettings(newUnreadySettings())
	f.waitUntil("the build has a marker", f.index.bulk.hasBuildMarker)
	f.index.SetSettings(newSettings(true))
	require.True(t, f.splitGeneration(keyspace.GetHomeKey(org)).bulk.hasBuildMarker())
}
