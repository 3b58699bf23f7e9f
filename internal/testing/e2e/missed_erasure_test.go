package e2e

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
	"github.com/genswitch/genswitch/internal/testing/testcluster"
)

// measureBallast returns the preallocated bytes of node.
func measureBallast(node *localcluster.Process) (byteCount int64) {
	const statBlockBytes = 512
	paths, _ := fs.Glob(os.DirFS(node.DataDirectory), "state/replicas/ballast*")
	for _, path := range paths {
		if info, err := os.Stat(filepath.Join(node.DataDirectory, path)); err == nil {
			byteCount += info.Sys().(*syscall.Stat_t).Blocks * statBlockBytes
		}
	}
	return byteCount
}

// limitSpaceBesideBallast is limitFreeSpace for a disk on which the ballast takes space.
func (f *fixture) limitSpaceBesideBallast(node *localcluster.Process, freeBytes int64) {
	capacityBytes := freeBytes + measureBallast(node)
	for _, size := range listFiles(node.DataDirectory) {
		capacityBytes += size
	}
	require.NoError(f.t, node.SetFaults(fault.Plan{DiskCapacityBytes: capacityBytes, CountsPreallocatedSpace: true}))
}

func (f *fixture) waitForBallasts() {
	const expectedBytes = 48 << 20
	waitUntil(f.t, "both ballasts are allocated", func() error {
		for _, node := range f.Nodes {
			if byteCount := measureBallast(node); byteCount < expectedBytes {
				return fmt.Errorf("%s has byteCount=%d, expected %d", node.Name, byteCount, expectedBytes)
			}
		}
		return nil
	})
}

func (f *fixture) waitUntilDirectoryHas(directory, marker string) {
	waitUntil(f.t, "a file has the marker", func() error {
		if !slices.ContainsFunc(f.findFilesWith(marker), func(path string) bool { return strings.HasPrefix(path, directory) }) {
			return fmt.Errorf("no file under %s has %q", directory, marker)
		}
		return nil
	})
}

// newWideACL returns an incompressible ACL of about 230 KB.
func newWideACL() client.ACL {
	acl := client.ACL{Version: 1}
	for range 1000 {
		name := "user:"
		for range 8 {
			name += rand.Text()
		}
		acl.Allow = append(acl.Allow, name)
	}
	return acl
}

func TestErasureHasSpaceAfterPermissionChangesHaveFilledRestartedDisks(t *testing.T) {
	testcluster.MarkLongTest(t)
	f := startParallelFixture(t, localcluster.Config{PartitionCount: 1})
	erased := f.newOrganization("erased")
	erased.writeOperations(erased.newMarkedPut())
	f.waitForBallasts()
	for _, node := range f.Nodes {
		f.waitUntilDirectoryHas(node.DataDirectory, residueMarker)
		f.killProcesses(node)
		f.limitSpaceBesideBallast(node, 0)
		f.restartProcesses(node)
	}
	// A replica that has no space for the segment of the replayed put stays "indexing".
	waitUntil(t, "every replica has caught up with the log", func() error {
		cluster, err := f.api.GetCluster(f.ctx)
		if err != nil {
			return err
		}
		isBehind := func(replica client.Replica) bool { return !replica.Healthy && replica.State != "indexing" }
		if !cluster.Control.Healthy || slices.ContainsFunc(append(cluster.Partitions, cluster.Control), func(group client.Partition) bool {
			return len(group.Replicas) != 3 || group.Leader == "" || slices.ContainsFunc(group.Replicas, isBehind)
		}) {
			return fmt.Errorf("cluster status: %+v", cluster)
		}
		return nil
	})

	api := client.New(f.GetRouterURLs(), f.Token, client.WithoutRetries(), client.WithAttemptTimeout(3*time.Second))
	defer api.Close()
	const minAcceptedCount = 40
	acceptedCount := 0
	waitUntil(t, "ACLs have filled the space that the start has freed", func() error {
		for ; ; acceptedCount++ {
			if _, err := api.SetACL(f.ctx, "kept", rand.Text(), newWideACL()); err != nil && acceptedCount < minAcceptedCount {
				return fmt.Errorf("acceptedCount=%d: %w", acceptedCount, err)
			} else if err != nil {
				return nil
			}
		}
	})
	waitUntil(t, "the erasure is acknowledged", func() error {
		_, err := api.EraseOrg(f.ctx, erased.name)
		return err
	})
	f.waitUntilNoFileHas(residueMarker)
	f.setFaults(f.Nodes, fault.Plan{})
}

// The first erasure frees the ballast of the full node, whose leader then withholds entries from it. Its snapshot would not fit.
func TestSuspendedReplicaErasesBesideDisksUnderTheirReserveAndKeepsItsVote(t *testing.T) {
	testcluster.MarkLongTest(t)
	f := startParallelFixture(t, localcluster.Config{PartitionCount: 1})
	first, erased, kept, full := f.newOrganization("first"), f.newOrganization("erased"), f.newOrganization("kept"), f.Nodes[2]
	first.loadDocuments(1)
	kept.loadDocuments(20)
	erased.writeOperations(erased.newMarkedPut())
	f.waitUntilDirectoryHas(full.DataDirectory, residueMarker)
	f.waitForBallasts()
	ballastBytes := measureBallast(full)
	for node, freeBytes := range map[*localcluster.Process]int64{f.Nodes[0]: 180 << 20, f.Nodes[1]: 180 << 20, full: 1 << 20} {
		f.limitSpaceBesideBallast(node, freeBytes)
	}
	first.eraseOrg()
	waitUntil(t, "the full node frees its ballast", func() error {
		if measureBallast(full) >= ballastBytes {
			return errors.New("the ballast is allocated")
		}
		return nil
	})
	for index := range 80 {
		acl := newWideACL()
		_, err := callUntilAnswered(f.ctx, func() (*client.WriteResult, error) { return f.api.SetACL(f.ctx, "other", fmt.Sprint(index), acl) })
		require.NoError(t, err)
	}
	// The full node would compute another result for this write.
	_, err := callUntilAnswered(f.ctx, func() (*client.WriteResult, error) {
		return f.api.AddMember(f.ctx, erased.name, "agents", "user:ann", 1)
	})
	require.NoError(t, err)
	erased.eraseOrg()
	f.waitUntilNoFileHas(residueMarker)

	f.killProcesses(f.Nodes[0], full)
	f.setFaults(f.Nodes, fault.Plan{})
	f.restartProcesses(full)
	kept.writeRange(0, 5, kept.newChange)
	f.restartProcesses(f.Nodes[0])
	f.waitUntilHealthy()
	f.runOnReplica(full, func(api *client.Client) { kept.requireReferenceAnswers(api, oldGeneration, true) })
}

func TestErasedOrgLeavesDiscardedDataWhileAMajorityIsLost(t *testing.T) {
	testcluster.MarkLongTest(t)
	const keptMarker = "qkeptmarker"
	f := startParallelFixture(t, localcluster.Config{PartitionCount: 1})
	erased, kept, lost, damaged := f.newOrganization("erased"), f.newOrganization("kept"), f.Nodes[1], f.Nodes[2]
	keptPut := kept.newPut("ticket")
	keptPut.Title = keptMarker
	// One record has both organizations.
	response, err := callUntilAnswered(f.ctx, func() (*client.BulkResponse, error) {
		return f.api.WriteBulk(f.ctx, []client.Operation{erased.newMarkedPut(), keptPut})
	})
	require.NoError(t, err)
	require.NoError(t, errors.Join(response.Items[0].GetError(), response.Items[1].GetError()))
	// A build writes segment files, and a split flushes the store.
	f.buildNewGeneration()
	kept.splitInto(2)
	f.waitUntilHealthy()
	for _, name := range []string{"log", "replicas/store", "replicas/segments"} {
		f.waitUntilDirectoryHas(filepath.Join(damaged.DataDirectory, "state", name), residueMarker)
	}
	f.killProcesses(damaged)
	erased.eraseOrg()
	f.killProcesses(lost)
	require.NoError(t, os.RemoveAll(lost.DataDirectory))
	require.NoError(t, os.WriteFile(filepath.Join(damaged.DataDirectory, "state/identity"), []byte("damaged"), 0o600))
	f.restartProcesses(damaged)

	f.waitUntilNoFileHas(residueMarker)
	for _, name := range []string{"log", "replicas/store/texts"} {
		f.waitUntilDirectoryHas(filepath.Join(damaged.DataDirectory, "discarded/1", name), keptMarker)
	}
	require.Empty(t, f.findFilesWith(residueMarker))
}
