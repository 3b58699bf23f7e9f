package e2e

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/cluster/transport"
	"github.com/genswitch/genswitch/internal/testing/testcluster"
)

var runbookBlock = regexp.MustCompile("(?s)<!-- ci: runbook -->\n```sh\n(.*?)```")

func (f *fixture) getRunbookEnvironment() []string {
	return []string{"GENSWITCH_URL=" + strings.Join(f.GetRouterURLs(), ","), "GENSWITCH_TOKEN=" + f.Token}
}

// runRunbook runs the marked code blocks of a page under docs/ as one script, and returns its output.
func runRunbook(t *testing.T, page string, environment ...string) string {
	t.Helper()
	var script strings.Builder
	for _, match := range runbookBlock.FindAllStringSubmatch(readBackupFile(t, filepath.Join("../../../docs", page)), -1) {
		script.WriteString(match[1])
	}
	require.NotZero(t, script.Len(), "%s has no marked block", page)
	ctx, cancel := context.WithTimeout(t.Context(), conditionTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, "bash", "-euxo", "pipefail", "-c", script.String())
	command.Dir, command.WaitDelay = t.TempDir(), time.Second
	command.Env = append(environment, "PATH="+filepath.Dir(testcluster.GetBinary(t))+":"+os.Getenv("PATH"))
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return string(output)
}

func TestDrillRunbooksOfBackupRestoreAndStandby(t *testing.T) {
	skipWithoutDrills(t)
	root := "file://" + t.TempDir()
	config := allowBackups(localcluster.Config{RouterCount: 1, PartitionCount: 1}, root)
	primary, target, standby := startParallelFixture(t, config), startFixture(t, config), startFixture(t, config)
	shop := primary.newOrganization("shop")
	shop.loadDocuments(40)
	shop.writeRange(0, 20, shop.newChange)
	environment := append(primary.getRunbookEnvironment(), "REPOSITORY="+root+"/search", "NEW_REPOSITORY="+root+"/promoted",
		"PRIMARY=--data-dir="+primary.Directory, "TARGET=--data-dir="+target.Directory, "STANDBY=--data-dir="+standby.Directory)
	for _, page := range []string{"guide/7-backup.md", "standby.md"} {
		runRunbook(t, page, environment...)
	}
	shop.requireRestored(target, "shop", oldGeneration)
	shop.requireRestored(primary, "shop-copy", oldGeneration)
	shop.requireRestored(standby, "shop-copy", oldGeneration)

	// A schedule starts with the promotion, and completes erasures and prunes without a command.
	waitUntil(t, "the promoted standby has a backup", func() error {
		return discardResult(runJSONCommand[client.BackupTask](standby, 0, "backup", "verify", root+"/promoted"))
	})
	primary.runClientCommand(0, "", "backup", "schedule", root+"/search", "--every", "1s")
	shop.eraseOrg()
	waitUntil(t, "no chunk has the erased organization", func() error {
		if lineCount := countStoredLines(t, root+"/search")["shop"]; lineCount > 0 {
			return fmt.Errorf("%d lines remain", lineCount)
		}
		return nil
	})
	primary.runBackupCommand(0, "create", root+"/search", "--full")
	primary.runClientCommand(0, "", "backup", "schedule", root+"/search", "--every", "1s", "--keep", "1s")
	waitUntil(t, "backup 1 is pruned", func() error {
		return discardResult(runJSONCommand[client.BackupTask](primary, 3, "backup", "verify", root+"/search", "--backup", "1"))
	})
}

func TestDrillCertificatesRotateUnderTraffic(t *testing.T) {
	skipWithoutDrills(t)
	f := startParallelFixture(t, localcluster.Config{PartitionCount: 2, SplitOrgs: map[string]int{"split": 2}, EnableMetrics: true})
	token, _ := f.createToken(client.CreateTokenRequest{Role: client.RoleAdmin})
	f.api = client.New(f.GetRouterURLs(), token.Token)
	t.Cleanup(f.api.Close)
	oldPool := f.openPool()
	callWithOldCertificate := func() error {
		return discardResult(clustermap.DescribeVersions(f.ctx, oldPool, transport.Target{Address: f.Nodes[0].Address}))
	}
	waitUntil(t, "the old certificate has a connection", callWithOldCertificate)
	traffic := f.startDrillTraffic("split", "whole")
	traffic.waitForRounds()
	var addresses []string
	for _, process := range f.GetProcesses() {
		addresses = append(addresses, process.MetricsAddress)
	}
	runRunbook(t, "certificates.md", "CREDENTIALS="+f.CredentialsDirectory, "OTHER_HOSTS=", "METRICS_ADDRESSES="+strings.Join(addresses, " "))
	require.Error(t, callWithOldCertificate())
	// The token also works on a router that has never had the old key.
	for _, process := range []*localcluster.Process{f.Routers[0], f.Routers[1], f.Nodes[1]} {
		traffic.waitForRounds()
		require.NoError(t, f.WaitUntilReady(f.ctx))
		require.NoError(t, process.Terminate())
		f.restartProcesses(process)
	}
	f.waitUntilHealthy()
	traffic.requireNoLoss(oldGeneration)
}
