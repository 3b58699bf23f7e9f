package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
	"github.com/genswitch/genswitch/internal/cluster/transport"
	"github.com/genswitch/genswitch/internal/testing/testcluster"
)

func startOneNodeFixture(t *testing.T) *fixture {
	testcluster.RunInParallel(t)
	cluster := testcluster.Start(t, localcluster.Config{NodeCount: 1, RouterCount: 1, PartitionCount: 1})
	f := connectFixture(t, cluster.GetRouterURLs(), cluster.Token)
	f.Cluster = cluster
	return f
}

// setFlag changes the value of a flag for the next start of process.
func setFlag(process *localcluster.Process, name, value string) {
	process.Argv[slices.Index(process.Argv, name)+1] = value
}

// copyCredentials returns a directory like one that was copied before `init`.
func (f *fixture) copyCredentials() string {
	directory := f.t.TempDir()
	for _, name := range []string{"ca.pem", "certificate.pem", "key.pem", "admin-token"} {
		content, err := os.ReadFile(filepath.Join(f.CredentialsDirectory, name))
		require.NoError(f.t, errors.Join(err, os.WriteFile(filepath.Join(directory, name), content, 0o600)))
	}
	return directory
}

// waitUntilRouterReports fails at once if the router is ready.
func (f *fixture) waitUntilRouterReports(text string) {
	f.t.Helper()
	probe := client.New(f.GetRouterURLs(), "", client.WithoutRetries())
	defer probe.Close()
	waitUntil(f.t, "the router reports: "+text, func() error {
		err := probe.CheckReady(f.ctx)
		if require.Error(f.t, err); strings.Contains(err.Error(), text) {
			return nil
		}
		return err
	})
}

func TestRestartedRouterNeverJoinsAnotherCluster(t *testing.T) {
	f := startOneNodeFixture(t)
	node, org := f.Nodes[0], f.newOrganization("acme")
	org.writeOperations(org.newPut("ticket"))
	restartWith := func(dataDirectory, nodeCredentials string) {
		f.killProcesses(f.GetProcesses()...)
		setFlag(node, "--data-dir", dataDirectory)
		setFlag(node, "--credentials", nodeCredentials)
		f.restartProcesses(f.GetProcesses()...)
	}
	initializeOtherCluster := func(credentials string) error {
		restartWith(filepath.Join(f.Directory, "other"), credentials)
		return discardResult(f.RunCommand(f.ctx, "init", "--join", node.Address, "--credentials", credentials, "--replicas", "1"))
	}
	require.ErrorContains(t, initializeOtherCluster(f.CredentialsDirectory), "give a new cluster its own credentials")

	require.NoError(t, initializeOtherCluster(f.copyCredentials()))
	f.waitUntilRouterReports("the processes belong to different clusters")
	singleAttempt := client.New(f.GetRouterURLs(), f.Token, client.WithoutRetries())
	defer singleAttempt.Close()
	requireCode(t, discardResult(singleAttempt.SetACL(f.ctx, org.name, "ticket", client.ACL{Version: 99})), client.CodeUnavailable)

	restartWith(node.DataDirectory, f.CredentialsDirectory)
	_, err := callUntilAnswered(f.ctx, func() (any, error) { return f.api.GetACL(f.ctx, org.name, "ticket") })
	require.NoError(t, err)
}

func TestRouterNeedsOnlyTheClusterIDAndOneLiveSeed(t *testing.T) {
	f := startOneNodeFixture(t)
	silentPorts, err := localcluster.ReservePorts(2)
	require.NoError(t, err)
	defer func() { require.NoError(t, silentPorts.Release()) }()
	router, credentials := f.Routers[0], f.copyCredentials()
	f.killProcesses(router)
	setFlag(router, "--credentials", credentials)
	setFlag(router, "--join", fmt.Sprintf("127.0.0.1:%d,127.0.0.1:%d,%s", silentPorts.BasePort, silentPorts.BasePort+1, f.Nodes[0].Address))
	f.restartProcesses(router)
	defer f.killProcesses(router)
	f.waitUntilRouterReports("the credentials name no cluster")

	require.NoError(t, os.Symlink(filepath.Join(f.CredentialsDirectory, transport.ClusterIDFileName), filepath.Join(credentials, transport.ClusterIDFileName)))
	waitUntil(t, "the router is ready", func() error { return f.api.CheckReady(f.ctx) })
}
