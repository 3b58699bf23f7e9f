package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
)

func TestErasureThatCannotBeLoggedFreesTheBallastOfAMajority(t *testing.T) {
	f := startParallelFixture(t, localcluster.Config{PartitionCount: 1})
	f.newOrganization("acme").loadDocuments(1)
	fullNodes := f.Nodes[1:]
	const minBlockCount = 1024
	checkBallastCount := func(expectedCount int) error {
		ballastCount := 0
		for _, node := range fullNodes {
			if info, err := os.Stat(filepath.Join(node.DataDirectory, "state/replicas/ballast")); err == nil && info.Sys().(*syscall.Stat_t).Blocks >= minBlockCount {
				ballastCount++
			}
		}
		if ballastCount != expectedCount {
			return fmt.Errorf("ballastCount=%d, expected %d", ballastCount, expectedCount)
		}
		return nil
	}
	waitUntil(t, "the ballast is allocated", func() error { return checkBallastCount(len(fullNodes)) })

	f.setFaults(fullNodes, fault.Plan{DiskCapacityBytes: 1})
	defer f.setFaults(fullNodes, fault.Plan{})
	api := client.New(f.GetRouterURLs(), f.Token, client.WithoutRetries(), client.WithAttemptTimeout(time.Second))
	defer api.Close()
	waitUntil(t, "the ballast is freed", func() error {
		_, _ = api.EraseOrg(f.ctx, "acme") // The simulated disks stay full.
		return checkBallastCount(0)
	})

	f.setFaults(fullNodes, fault.Plan{DiskCapacityBytes: 16 << 20})
	addMember := func() error {
		_, err := api.AddMember(f.ctx, "other", "agents", "user:ann", 1)
		return err
	}
	waitUntil(t, "permission changes leave the freed space", func() error {
		if err := addMember(); !client.HasCode(err, client.CodeOverloaded) {
			return errors.Join(errors.New("expected CodeOverloaded"), err)
		}
		return nil
	})
	waitUntil(t, "the erasure is acknowledged", func() error {
		_, err := api.EraseOrg(f.ctx, "acme")
		return err
	})
	f.setFaults(fullNodes, fault.Plan{})
	waitUntil(t, "permission changes resume", addMember)
}
