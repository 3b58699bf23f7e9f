package e2e

import (
	"crypto/rand"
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
	f.waitUntilHealthy()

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
