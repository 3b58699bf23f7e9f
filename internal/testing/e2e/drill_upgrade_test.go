package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
	"github.com/genswitch/genswitch/internal/cluster/version"
	"github.com/genswitch/genswitch/internal/testing/testcluster"
)

const previousReleaseCommit = "dabfccc8"

// buildAndDropGeneration runs one full build.
func (f *fixture) buildAndDropGeneration(name string) error {
	errNotReady := errors.New("the generation is not ready")
	request := client.CreateGenerationRequest{Name: name, Scheme: json.RawMessage(schemeByGeneration[newGeneration])}
	err := retryWhile(f.ctx, client.IsTransient, func() error { return discardResult(f.api.CreateGeneration(f.ctx, request)) })
	if err == nil {
		err = retryWhile(f.ctx, client.IsTransient, func() error {
			generation, err := f.api.GetGeneration(f.ctx, name)
			if err == nil && generation.State != client.StateReady {
				return errNotReady
			}
			return err
		})
	}
	if err != nil {
		return err
	}
	err = retryWhile(f.ctx, client.IsTransient, func() error { return f.api.DropGeneration(f.ctx, name, false) })
	if client.HasCode(err, client.CodeNotFound) {
		return nil // An attempt without a response has dropped it.
	}
	return err
}

func TestDrillRollingUpgradeOfTwoBinaries(t *testing.T) {
	skipWithoutDrills(t)
	testcluster.RunInParallel(t)
	const nodeOutput, routerOutput = "applied a record of the next version", "completed a call of the next version"
	runRollingUpgrade(t, testcluster.GetBinary(t), buildNextRelease(t), version.Current.GetRange().Max+1, func(f *fixture, isFinalized bool) {
		for output, processes := range map[string][]*localcluster.Process{nodeOutput: f.Nodes, routerOutput: f.Routers} {
			for _, process := range processes {
				if isFinalized {
					waitForOutput(t, process, output)
				} else {
					require.NotContains(t, readBackupFile(t, process.LogPath), "of the next version")
				}
			}
		}
	})
}

func TestDrillRollingUpgradeFromPreviousRelease(t *testing.T) {
	skipWithoutDrills(t)
	testcluster.RunInParallel(t)
	runRollingUpgrade(t, buildCommit(t, previousReleaseCommit), testcluster.GetBinary(t), version.Current.GetRange().Max, func(*fixture, bool) {})
}

// buildCommit builds a commit of the repository's history.
func buildCommit(t *testing.T, commit string) (binaryPath string) {
	root, err := localcluster.FindSourceRoot(t.Context())
	require.NoError(t, err)
	directory := t.TempDir()
	output, err := exec.Command("bash", "-o", "pipefail", "-c", `git -C "$0" archive "$1" | tar -x -C "$2"`, root, commit, directory).CombinedOutput()
	require.NoError(t, err, "%s", output)
	binaryPath = filepath.Join(directory, "genswitch")
	require.NoError(t, localcluster.BuildFaultBinary(t.Context(), directory, binaryPath, "-trimpath"))
	return binaryPath
}

// runRollingUpgrade replaces the binary current by next, which supports nextVersion. It calls checkVersion before and after the finalization.
func runRollingUpgrade(t *testing.T, current, next string, nextVersion version.Version, checkVersion func(f *fixture, isFinalized bool)) {
	f := startFixture(t, localcluster.Config{Binary: current, PartitionCount: 3, SplitOrgs: map[string]int{"split": 3}, NodeArguments: []string{"--audit-interval", "3s"}})
	f.newOrganization("static").loadDocuments(2000)
	traffic := f.startDrillTraffic("split", "first", "second")
	var buildCount atomic.Int64
	stopBuilds := sync.OnceFunc(f.runLoops(1, func(_ int, number int64) error {
		defer buildCount.Store(number)
		return f.buildAndDropGeneration(fmt.Sprint("build-", number))
	}))
	defer stopBuilds()
	waitUntilStable := func() {
		traffic.waitForRounds()
		require.NoError(t, f.WaitUntilReady(f.ctx))
		f.waitUntilHealthy()
	}
	replaceBinary := func(binary string, processes ...*localcluster.Process) {
		for _, process := range processes {
			require.NoError(t, process.Terminate())
			process.Argv[0] = binary
			f.restartProcesses(process)
			waitUntilStable()
		}
	}
	injectFault := func(start, end func() error) {
		require.NoError(t, start())
		traffic.waitForRounds()
		require.NoError(t, end())
		waitUntilStable()
	}
	replaceDisk := func(node *localcluster.Process) {
		injectFault(node.Kill, func() error { return errors.Join(os.RemoveAll(node.DataDirectory), node.Restart()) })
	}

	replaceBinary(next, f.Nodes[0], f.Routers[0])
	// Each release copies all its replicas from the other: here, and before the last node's upgrade.
	replaceDisk(f.Nodes[0])
	require.Contains(t, f.runClientCommand(3, "", "upgrade", "finalize"), "node "+f.Nodes[1].Address+" supports only")
	// The majority has one node of each release.
	injectFault(f.Nodes[1].Kill, f.Nodes[1].Restart)
	replaceBinary(next, f.Nodes[1])
	injectFault(f.Nodes[0].Pause, f.Nodes[0].Resume)
	replaceDisk(f.Nodes[2])
	replaceBinary(next, f.Nodes[2])
	require.Contains(t, f.runClientCommand(3, "", "upgrade", "finalize"), "a router on")
	// This downgrade replays a log that the next release has written.
	f.Nodes[0].Argv[0] = current
	injectFault(f.Nodes[0].Kill, f.Nodes[0].Restart)
	replaceBinary(next, f.Nodes[0], f.Routers[1])
	checkVersion(f, false)

	require.Contains(t, runRunbook(t, "guide/8-upgrade.md", f.getRunbookEnvironment()...), fmt.Sprint("The cluster version is ", nextVersion))
	checkVersion(f, true)
	downgraded := f.Nodes[2]
	require.NoError(t, downgraded.Terminate())
	ctx, cancel := context.WithTimeout(f.ctx, conditionTimeout)
	defer cancel()
	require.ErrorContains(t, discardResult(f.RunCommand(ctx, downgraded.Argv[1:]...)), "a finalized upgrade cannot be undone")
	replaceBinary(next, downgraded)

	stopBuilds()
	f.buildNewGeneration()
	f.cutOver()
	traffic.requireNoLoss(newGeneration)
	waitUntil(t, "no replica differs", func() error {
		return discardResult(f.RunCommand(f.ctx, "cluster", "--check", "--data-dir", f.Directory))
	})
	t.Logf("%d builds ran during the upgrade", buildCount.Load())
}
