package e2e

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
	"github.com/genswitch/genswitch/internal/cli/transfer"
	"github.com/genswitch/genswitch/internal/testing/testcluster"
)

// runLoops calls write, with rising numbers from 1, in each of writerCount goroutines until stop is called.
func (f *fixture) runLoops(writerCount int, write func(writerIndex int, number int64) error) (stop func()) {
	var isStopped atomic.Bool
	var writers errgroup.Group
	for writerIndex := range writerCount {
		writers.Go(func() (err error) {
			for number := int64(1); err == nil && !isStopped.Load(); number++ {
				err = write(writerIndex, number)
			}
			return err
		})
	}
	return func() {
		isStopped.Store(true)
		require.NoError(f.t, writers.Wait())
	}
}

// Each writer sends one request at a time, and write number N has version N and goes to a register that depends on N.
func TestBackupIsPrefixOfEachClientsWritesUnderLeaderChangesAndSplits(t *testing.T) {
	testcluster.MarkLongTest(t)
	const seed, writerCount, registerCount = 1, 4, 16
	f := startParallelFixture(t, localcluster.Config{RouterCount: 2, PartitionCount: 3, SplitOrgs: map[string]int{"acme": 3}})
	// The export's records reach the nodes at different times, so writes fit between them.
	f.setFaults(f.Routers[1:], fault.Plan{Links: map[string]fault.Link{
		f.Nodes[0].Address: {Send: fault.Direction{Delay: 40 * time.Millisecond}}, f.Nodes[1].Address: {Send: fault.Direction{Delay: 80 * time.Millisecond}},
	}})
	writers := connectFixture(t, f.GetRouterURLs()[:1], f.Token)
	getWrite := func(writerIndex int, number int64) client.Operation {
		register := rand.NewPCG(seed, uint64(number)).Uint64() % registerCount
		name := fmt.Sprintf("%d-%d", writerIndex, register)
		operation := []client.Operation{{Op: client.OpPut, ID: name}, {Op: client.OpDelete, ID: name}, {Op: client.OpSetACL, ID: name},
			{Op: client.OpAddMember, Group: name, Principal: "user:ann"}}[register%4]
		operation.Org, operation.Version = "acme", number
		return operation
	}
	var acknowledgedCounts [writerCount]atomic.Int64
	defer f.runLoops(writerCount, func(writerIndex int, number int64) error {
		defer acknowledgedCounts[writerIndex].Store(number)
		return writers.newOrganization("acme").sendOperations(getWrite(writerIndex, number))
	})()

	var exportCount atomic.Int64
	options, restoredVersions := transfer.ExportOptions{Concurrency: 4}, map[string]int64{}
	defer f.runLoops(1, func(_ int, number int64) error {
		defer exportCount.Store(number)
		var writeCounts [writerCount]int64
		for index := range writeCounts {
			writeCounts[index] = acknowledgedCounts[index].Load()
		}
		var output bytes.Buffer
		summary, err := transfer.Export(f.ctx, f.routerClients[1], &output, options)
		assert.NoError(t, err)
		options.After = summary.Position
		for line := range bytes.Lines(output.Bytes()) {
			var state client.Operation
			if assert.NoError(t, json.Unmarshal(line, &state)); state.Op != "" {
				name := state.ID + state.Group
				restoredVersions[name], writeCounts[name[0]-'0'] = state.Version, max(writeCounts[name[0]-'0'], state.Version)
			}
		}
		expected := map[string]int64{}
		for writerIndex, writeCount := range writeCounts {
			for index := range writeCount {
				write := getWrite(writerIndex, index+1)
				expected[write.ID+write.Group] = write.Version
			}
		}
		if !t.Failed() {
			assert.Equal(t, expected, restoredVersions, "backup %d of the chain", number)
		}
		return f.ctx.Err()
	})()

	random := rand.New(rand.NewPCG(seed, 0))
	for round := range 4 {
		node, targetCount := f.Nodes[random.IntN(len(f.Nodes))], exportCount.Load()+3
		require.NoError(t, []func() error{node.Kill, node.Terminate}[round%2]())
		f.restartProcesses(node)
		f.waitUntilHealthy()
		f.newOrganization("acme").splitInto(4 + round)
		waitUntil(t, "further exports have ended", func() error {
			if count := exportCount.Load(); count < targetCount {
				return fmt.Errorf("%d exports, expected %d", count, targetCount)
			}
			return nil
		})
	}
	t.Logf("%d backups, %d writes of the first client", exportCount.Load(), acknowledgedCounts[0].Load())
}

// The machines reboot, so no node can tell that its disk is old, and the history ID stays the same.
func TestIncrementIsRefusedAfterRestoreOfAllDisks(t *testing.T) {
	f := startParallelFixture(t, localcluster.Config{PartitionCount: 1})
	org, images := f.newOrganization("acme"), t.TempDir()
	exportAfter := func(position string) (string, error) {
		org.writeOperations(org.newPut("ticket"))
		summary, err := transfer.Export(f.ctx, f.api, io.Discard, transfer.ExportOptions{After: position})
		return summary.Position, err
	}
	runWhileStopped := func(changeDisk func(node *localcluster.Process, image string) error) {
		f.killProcesses(f.GetProcesses()...)
		for _, node := range f.Nodes {
			require.NoError(t, changeDisk(node, filepath.Join(images, node.Name)))
		}
		f.restartProcesses(f.GetProcesses()...)
		f.waitUntilHealthy()
	}
	retainedPosition, err := exportAfter("")
	require.NoError(t, err)
	runWhileStopped(func(node *localcluster.Process, image string) error {
		return os.CopyFS(image, os.DirFS(node.DataDirectory))
	})
	lostPosition, err := exportAfter(retainedPosition)
	require.NoError(t, err)
	runWhileStopped(func(node *localcluster.Process, image string) error {
		return errors.Join(os.RemoveAll(node.MarkDirectory), os.RemoveAll(node.DataDirectory), os.CopyFS(node.DataDirectory, os.DirFS(image)))
	})
	_, err = exportAfter(lostPosition)
	require.ErrorContains(t, err, "take a full backup")
	_, err = exportAfter(retainedPosition)
	require.NoError(t, err)
}

// Only the reader's router has a delay, so the documents and the reader's access change during each of its calls.
func TestDocumentReadSucceedsWhileAccessAlternates(t *testing.T) {
	const documentCount = 6
	f := startParallelFixture(t, localcluster.Config{RouterCount: 2, PartitionCount: 2, SplitOrgs: map[string]int{"acme": 2}})
	f.setFaults(f.Routers[1:], fault.Plan{Links: map[string]fault.Link{fault.AnyAddress: {Send: fault.Direction{Delay: 100 * time.Millisecond}}}})
	org := connectFixture(t, f.GetRouterURLs()[:1], f.Token).newOrganization("acme")
	writeChanges := func(_ int, number int64) error {
		operations := []client.Operation{
			{Op: client.OpRemoveMember, Org: org.name, Group: "agents", Principal: "user:ann", Version: 2 * number},
			{Op: client.OpAddMember, Org: org.name, Group: "agents", Principal: "user:ann", Version: 2*number + 1},
		}
		for index := range documentCount {
			operations = append(operations, client.Operation{Op: client.OpPut, Org: org.name, ID: formatID(index), Version: number, ACL: &client.ACL{Version: 1, Allow: []string{"group:agents"}}})
		}
		return org.sendOperations(operations...)
	}
	require.NoError(t, writeChanges(0, 1))
	defer f.runLoops(1, writeChanges)()
	var readers errgroup.Group
	for index := range documentCount {
		readers.Go(func() error {
			_, err := f.routerClients[1].GetDocumentAsUser(f.ctx, org.name, formatID(index), "ann")
			return err
		})
	}
	require.NoError(t, readers.Wait())
}

func TestIncrementIsRefusedAfterAFeedPosition(t *testing.T) {
	f := startOneNodeFixture(t)
	written, err := callUntilAnswered(f.ctx, func() (*client.WriteResult, error) {
		return f.api.PutDocument(f.ctx, "acme", "ticket", client.Document{Version: 1})
	})
	require.NoError(t, err)
	_, err = transfer.Export(f.ctx, f.api, io.Discard, transfer.ExportOptions{After: written.Position})
	require.ErrorContains(t, err, "take a full backup")
}
