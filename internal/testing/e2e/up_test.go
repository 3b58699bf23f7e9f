package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
	"github.com/genswitch/genswitch/internal/testing/testcluster"
)

const maxOutputBytes = 1 << 20

// upDirectory is a directory and a port range for `genswitch up`.
type upDirectory struct {
	t        *testing.T
	path     string
	basePort int
}

func newUpDirectory(t *testing.T) upDirectory {
	testcluster.RunInParallel(t)
	ports, err := localcluster.ReservePorts(localcluster.DefaultNodeCount + localcluster.DefaultRouterCount)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, ports.Release()) })
	directory := upDirectory{t, testcluster.CreateDirectory(t), ports.BasePort}
	require.NoError(t, os.Mkdir(filepath.Join(directory.path, "logs"), 0o700))
	return directory
}

func (d upDirectory) startProcess(logName string, argv ...string) *localcluster.Process {
	d.t.Helper()
	process, err := localcluster.StartProcess(argv, filepath.Join(d.path, "logs", logName+".log"), nil)
	require.NoError(d.t, err)
	d.t.Cleanup(func() { require.NoError(d.t, process.Terminate()) })
	return process
}

// startUp runs `up` from a link to the binary, and deletes the link as `go run` would.
func (d upDirectory) startUp(logName string, flags ...string) (*localcluster.Process, *localcluster.Manifest) {
	d.t.Helper()
	binary := filepath.Join(d.t.TempDir(), "genswitch")
	require.NoError(d.t, os.Link(testcluster.GetBinary(d.t), binary))
	up := d.startProcess(logName, append([]string{binary, "up", "--data-dir", d.path}, flags...)...)
	waitForOutput(d.t, up, "Ready at")
	require.NoError(d.t, os.Remove(binary))
	manifest, err := localcluster.ReadManifest(d.path)
	require.NoError(d.t, err)
	return up, manifest
}

func waitForOutput(t *testing.T, process *localcluster.Process, expected string) {
	t.Helper()
	waitUntil(t, "the output has "+expected, func() error {
		running := process.IsRunning()
		output := process.ReadLogTail(maxOutputBytes)
		if strings.Contains(output, expected) {
			return nil
		}
		if !running {
			t.Fatalf("the process exited without printing %q:\n%s", expected, output)
		}
		return errors.New(output)
	})
}

func getManifestPIDs(manifest *localcluster.Manifest) (pids []int) {
	for _, node := range manifest.Nodes {
		pids = append(pids, node.PID)
	}
	for _, router := range manifest.Routers {
		pids = append(pids, router.PID)
	}
	return pids
}

// checkProcessesExited accepts a zombie, because an orphan's new parent may never reap it.
func checkProcessesExited(pids []int) error {
	for _, pid := range pids {
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid)) // Empty without procfs.
		if syscall.Kill(pid, 0) == nil && !strings.Contains(string(status), ") Z ") {
			return fmt.Errorf("process %d still exists", pid)
		}
	}
	return nil
}

// runCommand runs genswitch with an empty environment, and returns its standard output.
func runCommand(t *testing.T, expectedExitCode int, arguments ...string) string {
	t.Helper()
	var errorOutput strings.Builder
	command := exec.CommandContext(t.Context(), testcluster.GetBinary(t), arguments...)
	command.Env, command.Stderr = []string{}, &errorOutput
	output, err := command.Output()
	if code := command.ProcessState.ExitCode(); code != expectedExitCode {
		t.Fatalf("genswitch %v: exit code is %d (%v), expected %d:\n%s%s", arguments, code, err, expectedExitCode, output, &errorOutput)
	}
	return string(output)
}

func TestUpSupervisesAndRestartsCluster(t *testing.T) {
	directory := newUpDirectory(t)
	up, manifest := directory.startUp("up1", "--base-port", strconv.Itoa(directory.basePort), "--partitions", "2", "--split-org", "acme=2")
	requireManifestLayout(directory, manifest)
	f := connectFixture(t, manifest.GetRouterURLs(), manifest.Token)
	org := f.newOrganization("acme")
	org.loadDocuments(100)

	// A second up is refused, and leaves the first one's cluster.json alone.
	runCommand(t, 1, "up", "--data-dir", directory.path)
	requireManifestLayout(directory, manifest)

	// Dead processes are reported, and their argv restarts them. If up had restarted them, their
	// ports would be taken and these processes would exit.
	require.NoError(t, syscall.Kill(manifest.Nodes[0].PID, syscall.SIGKILL))
	require.NoError(t, syscall.Kill(manifest.Routers[0].PID, syscall.SIGKILL))
	waitForOutput(t, up, "node1 ("+manifest.Nodes[0].Address+") exited")
	waitForOutput(t, up, "router1 ("+strings.TrimPrefix(manifest.Routers[0].URL, "http://")+") exited")
	org.writeRange(0, 20, org.newChange)
	restarted := []*localcluster.Process{
		directory.startProcess("node1", manifest.Nodes[0].Argv...),
		directory.startProcess("router1", manifest.Routers[0].Argv...),
	}
	f.waitUntilHealthy()
	org.requireActiveAnswers(oldGeneration)

	// up stops what it started, even a paused process, and nothing else.
	require.NoError(t, syscall.Kill(manifest.Nodes[1].PID, syscall.SIGSTOP))
	require.NoError(t, syscall.Kill(up.GetPID(), syscall.SIGINT))
	waitForOutput(t, up, "Stopped")
	require.NoError(t, checkProcessesExited(getManifestPIDs(manifest)))
	for _, process := range restarted {
		if !process.IsRunning() {
			t.Fatalf("%v exited, although up did not start it", process.Argv)
		}
	}
	f.killProcesses(append(restarted, up)...)

	// The stored shape overrides the flags.
	up, restartedManifest := directory.startUp("up2", "--nodes", "5")
	waitForOutput(t, up, "--nodes is ignored")
	requireManifestLayout(directory, restartedManifest)
	org.requireStoredDocuments()
	org.requireActiveAnswers(oldGeneration)

	if runtime.GOOS == "linux" {
		f.killProcesses(up)
		waitUntil(t, "the processes of the killed up have exited", func() error { return checkProcessesExited(getManifestPIDs(restartedManifest)) })
	}
}

func requireManifestLayout(directory upDirectory, manifest *localcluster.Manifest) {
	t := directory.t
	t.Helper()
	info, err := os.Stat(filepath.Join(directory.path, localcluster.ManifestFileName))
	require.NoError(t, err)
	if info.Mode() != fs.FileMode(0o600) || len(manifest.Routers) != 2 || len(manifest.Nodes) != 3 {
		t.Fatalf("cluster.json has mode %v, %d routers and %d nodes, expected 0600, 2 and 3", info.Mode(), len(manifest.Routers), len(manifest.Nodes))
	}
	for i, router := range manifest.Routers {
		if expected := fmt.Sprintf("http://127.0.0.1:%d", directory.basePort+i); router.URL != expected {
			t.Fatalf("router URL is %s, expected %s", router.URL, expected)
		}
	}
	for i, node := range manifest.Nodes {
		expected := fmt.Sprintf("127.0.0.1:%d", directory.basePort+len(manifest.Routers)+i)
		if node.Address != expected || filepath.Dir(node.DataDirectory) != directory.path {
			t.Fatalf("node is %+v, expected the address %s and a directory in %s", node, expected, directory.path)
		}
	}
}

func TestSingleNodeClusterServesQueriesAndProfiles(t *testing.T) {
	testcluster.RunInParallel(t)
	cluster := testcluster.Start(t, localcluster.Config{NodeCount: 1, RouterCount: 1, EnableProfiling: true})
	org := connectFixture(t, cluster.GetRouterURLs(), cluster.Token).newOrganization("acme")
	org.loadDocuments(20)
	requireFullService(org)
	for _, process := range cluster.GetProcesses() {
		response, err := http.Get("http://" + process.ProfileAddress + "/debug/pprof/heap")
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		if response.StatusCode != http.StatusOK {
			t.Fatalf("heap profile of %s: status is %s, expected 200", process.Name, response.Status)
		}
	}
}

func TestCommandLineRunsMainJob(t *testing.T) {
	f := startParallelFixture(t, localcluster.Config{})
	org := f.newOrganization("acme")
	org.loadDocuments(100)
	runClientCommand := func(expectedExitCode int, arguments ...string) string {
		t.Helper()
		return runCommand(t, expectedExitCode, append(arguments, "--data-dir", f.Directory)...)
	}
	runSwitchCommand := func(expectedActive string, arguments ...string) {
		t.Helper()
		var route client.Route
		require.NoError(t, json.Unmarshal([]byte(runClientCommand(0, append(arguments, "--json")...)), &route))
		require.NoError(t, checkRoute(&route, expectedActive))
		org.requireActiveAnswers(expectedActive)
	}

	runCommand(t, 3, append([]string{"init", "--partitions", "7"}, f.GetJoinArguments()...)...)
	runCommand(t, 3, "cluster", "--url", f.GetRouterURLs()[0], "--token", "wrong")
	runClientCommand(0, "cluster", "--check")
	runClientCommand(0, "generation", "create", newGeneration, "--paused", "--scheme", schemeByGeneration[newGeneration])
	runClientCommand(3, "generation", "verify", newGeneration)
	runClientCommand(3, "generation", "cutover", newGeneration)
	runClientCommand(0, "generation", "resume", newGeneration)
	runClientCommand(0, "generation", "status", newGeneration, "--wait")
	waitUntilGatePasses(f)
	runClientCommand(3, "generation", "cutover", newGeneration, "--if-epoch", "999")
	runSwitchCommand(newGeneration, "generation", "cutover", newGeneration)
	runClientCommand(3, "generation", "pause", oldGeneration)
	runSwitchCommand(oldGeneration, "rollback", "--from", newGeneration)
	runClientCommand(3, "generation", "drop", newGeneration)
	runClientCommand(0, "generation", "drop", newGeneration, "--force")
	if output := runClientCommand(0, "generation", "status"); strings.Contains(output, newGeneration) || !strings.Contains(output, oldGeneration) {
		t.Fatalf("expected only %s in the status:\n%s", oldGeneration, output)
	}
	f.killProcesses(f.Nodes[2])
	runClientCommand(1, "cluster", "--check")
}
