package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/genswitch/genswitch/internal/cli/localcluster"
)

func TestLeaderlessPartitionsAreReportedWithoutControlMajority(t *testing.T) {
	f := startParallelFixture(t, localcluster.Config{RouterCount: 1, PartitionCount: 2})
	urls := f.restartWithMonitoring()
	f.killProcesses(f.Nodes[1:]...)
	waitUntil(t, "the reachable node reports the partitions", func() error {
		const expected = `genswitch_cluster_partitions{state="leaderless"} 2`
		if !strings.Contains(scrapeMetrics(t, urls[:1]), expected) {
			return fmt.Errorf("the metrics lack %s", expected)
		}
		return nil
	})
}
