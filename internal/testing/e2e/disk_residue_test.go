package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
	"github.com/genswitch/genswitch/internal/testing/testcluster"
)

const residueMarker = "qconfidentialmarker"

func (o *organization) newMarkedPut() client.Operation {
	put := o.newPut("id-" + residueMarker)
	put.Title = residueMarker
	return put
}

func (o *organization) eraseOrg() {
	_, err := callUntilAnswered(o.ctx, func() (*client.WriteResult, error) { return o.api.EraseOrg(o.ctx, o.name) })
	require.NoError(o.t, err)
}

func (f *fixture) waitUntilNoFileHas(marker string) {
	waitUntil(f.t, "no file has erased data", func() error {
		if paths := f.findFilesWith(marker); len(paths) > 0 {
			time.Sleep(time.Second)
			return fmt.Errorf("the marker is in %q", paths)
		}
		return nil
	})
}

func TestWriteToErasedOrgReachesNoFile(t *testing.T) {
	f := startParallelFixture(t, localcluster.Config{PartitionCount: 1})
	erased, kept := f.newOrganization("erased"), f.newOrganization("kept")
	erased.eraseOrg()
	requireCode(t, erased.sendOperations(erased.newMarkedPut()), client.CodeOrgErased)
	lines := []client.Operation{erased.newMarkedPut(), kept.newPut("a"), erased.newMarkedPut(), kept.newPut("b")}
	response, err := callUntilAnswered(f.ctx, func() (*client.BulkResponse, error) { return f.api.WriteBulk(f.ctx, lines) })
	require.NoError(t, err)
	for i, line := range lines {
		if line.Org == erased.name {
			requireCode(t, response.Items[i].GetError(), client.CodeOrgErased)
		} else {
			require.NoError(t, response.Items[i].GetError())
		}
	}
	require.Empty(t, f.findFilesWith(residueMarker))
}

func TestStartDeletesSegmentsOfAbsentPartition(t *testing.T) {
	f := startParallelFixture(t, localcluster.Config{PartitionCount: 1})
	f.killProcesses(f.Nodes[0])
	directory := filepath.Join(f.Nodes[0].DataDirectory, "state/replicas/segments/7/1")
	require.NoError(t, os.MkdirAll(directory, 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "0000000000000000.seg"), []byte(residueMarker), 0o600))
	f.restartProcesses(f.Nodes[0])
	f.waitUntilHealthy()
	require.NoDirExists(t, directory)
}

func TestFullNodeFreesDroppedGenerationAndErasedOrg(t *testing.T) {
	testcluster.MarkLongTest(t)
	f := startParallelFixture(t, localcluster.Config{PartitionCount: 1})
	erased, kept, full := f.newOrganization("erased"), f.newOrganization("kept"), f.Nodes[2]
	kept.loadDocuments(50)
	erased.writeOperations(erased.newMarkedPut())
	f.buildNewGeneration()
	pattern := fmt.Sprintf("state/replicas/segments/1/%d-*/*.seg", f.getNewGeneration().ID)
	hasNewGeneration := func() bool {
		paths, _ := filepath.Glob(filepath.Join(full.DataDirectory, pattern)) // The pattern is valid.
		return len(paths) > 0
	}
	require.Eventually(t, hasNewGeneration, time.Minute, 10*time.Millisecond)
	// A node measures its disk before its first message, so it then receives no entry.
	f.killProcesses(full)
	limitFreeSpace(f, f.Nodes[2:], 100<<20)
	kept.writeRange(0, 5, kept.newChange)
	erased.eraseOrg()
	require.NoError(t, f.api.DropGeneration(f.ctx, newGeneration, false))
	require.NoError(t, full.Restart())
	require.Eventually(t, func() bool { return !hasNewGeneration() }, time.Minute, 10*time.Millisecond)
	f.waitUntilNoFileHas(residueMarker)

	require.NoError(t, full.SetFaults(fault.Plan{}))
	f.waitUntilHealthy()
	f.runOnReplica(full, func(api *client.Client) { kept.requireReferenceAnswers(api, oldGeneration, true) })
}
