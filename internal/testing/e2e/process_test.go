package e2e

import (
	"errors"
	"os"
	"os/exec"
	"strconv"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/cli/localcluster"
)

func TestRouterOutlivesItsLogReader(t *testing.T) {
	f := startParallelFixture(t, localcluster.Config{PartitionCount: 1, RouterCount: 1})
	f.killProcesses(f.Routers...)
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	router := exec.CommandContext(t.Context(), f.Routers[0].Argv[0], f.Routers[0].Argv[1:]...)
	router.Stderr = writer
	require.NoError(t, errors.Join(reader.Close(), router.Start(), writer.Close()))
	f.waitUntilHealthy()
	require.NoError(t, router.Process.Signal(syscall.SIGHUP))
	f.newOrganization("acme").loadDocuments(1)
	require.NoError(t, errors.Join(router.Process.Signal(syscall.SIGTERM), router.Wait()))
}

func TestUpRestartsAfterDrain(t *testing.T) {
	directory := newUpDirectory(t)
	up, manifest := directory.startUp("up1", "--base-port", strconv.Itoa(directory.basePort), "--routers", "1", "--nodes", "4", "--partitions", "1")
	org := connectFixture(t, manifest.GetRouterURLs(), manifest.Token).newOrganization("acme")
	org.loadDocuments(1)
	runCommand(t, 0, "node", "drain", manifest.Nodes[3].Address, "--data-dir", directory.path)
	waitUntil(t, "the drained node has exited", func() error { return checkProcessesExited([]int{manifest.Nodes[3].PID}) })
	require.NoError(t, up.Terminate())
	directory.startUp("up2")
	org.requireStoredDocuments()
}
