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
	availableBytes atomic.Uint64
}

func (f *sizedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: f.availableBytes.Load(), TotalBytes: 1 << 30}, nil
}

func (f *fixture) listStoredOrgs() (names []string) {
	files, _ := f.generation.files.listFiles()
	for _, file := range files {
		for _, entry := range file.entries {
			names = append(names, entry.Org)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(names)))
}

func (f *fixture) persistUntilStored(expectedOrgs ...string) {
	require.Eventually(f, func() bool {
		f.generation.startPersist(math.MaxInt64)
		return slices.Equal(f.listStoredOrgs(), expectedOrgs)
	}, testTimeout, 10*time.Millisecond)
}

func TestReserveTakesNoNewSegmentButAllowsAnErasure(t *testing.T) {
	f, filesystem := newFixture(t), &sizedFS{FS: vfs.Default}
	filesystem.availableBytes.Store(1 << 30)
	f.indexer.space = diskspace.NewLedger(filesystem, f.indexer.Directory)
	f.applyOperation(storetest.NewPut("erased", "d", 1, "text", nil))
	f.applyOperation(storetest.NewPut("kept", "d", 1, "text", nil))
	f.reopenGeneration(false)
	f.persistUntilStored("erased", "kept")

	filesystem.availableBytes.Store(200 << 20)
	for index := range 2000 {
		f.applyOperation(storetest.NewPut(org, fmt.Sprint(index), 1, strings.Repeat(fmt.Sprint("word", index, " "), 200), nil))
	}
	f.requireIndexEqualsStore()
	f.applyOperation(&pb.Operation{Kind: pb.OperationKind_OPERATION_KIND_ERASE_ORG, Org: "erased", Version: 1, Range: keyspace.GetOrgRange("erased").Encode()})
	f.persistUntilStored("kept")
	// A restart indexes in memory what it has lost.
	f.reopenGeneration(false)
	f.requireIndexEqualsStore()
	require.Equal(t, []string{"kept"}, f.listStoredOrgs())

	filesystem.availableBytes.Store(1 << 30)
	f.persistUntilStored("kept", org)
	f.waitUntilBuilt()
}
