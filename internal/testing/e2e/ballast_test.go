package e2e

import (
	"fmt"
	"os"
	"path/filepath"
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
	checkBallastCount := func(expectedCount int) error {
		ballastCount := 0
		for _, node := range fullNodes {
			if _, err := os.Stat(filepath.Join(node.DataDirectory, "state/replicas/ballast")); err == nil {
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
}
