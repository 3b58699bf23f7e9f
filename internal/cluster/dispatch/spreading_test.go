package dispatch

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

const hotCPUTime = 4 * time.Millisecond

// runHotOrg starts a node for each of stolenShares. The first replicaCount serve one organization, whose searches need load cores.
func runHotOrg(t *testing.T, stolenShares []float64, replicaCount int, load float64, test func(*testing.T, *simulatedCluster)) {
	fakeclock.RunTest(t, func(t *testing.T) {
		c := startSimulatedCluster(t, 1, stolenShares)
		for _, node := range c.nodes[3:replicaCount] {
			c.addReader(1, node)
		}
		c.publishMap()
		c.orgs = []simulatedOrg{{partitionIDs: []keyspace.PartitionID{1}, queriesPerSecond: load / hotCPUTime.Seconds(), cpuTime: hotCPUTime}}
		test(t, c)
	})
}

// measureShares runs the traffic for duration, and returns each node's share of the calls.
func (c *simulatedCluster) measureShares(duration time.Duration) (shares []float64, queries []simulatedQuery) {
	queries = c.runTraffic(duration)
	for _, node := range c.nodes {
		shares = append(shares, float64(node.callCount.Load())/float64(len(queries)))
	}
	c.t.Logf("shares=%.2f p50=%s p99=%s failureCount=%d", shares, getPercentile(queries, 50), getPercentile(queries, 99), countFailures(queries))
	return shares, queries
}

func TestRoutersDoNotHerdNearSaturation(t *testing.T) {
	for _, replicaCount := range []int{3, 15} {
		runHotOrg(t, make([]float64, replicaCount), replicaCount, 0.8*searchCoreCount*float64(replicaCount), func(t *testing.T, c *simulatedCluster) {
			c.measureShares(4 * time.Second)
			for range 4 {
				shares, _ := c.measureShares(250 * time.Millisecond)
				assert.Less(t, slices.Max(shares), 1.5/float64(replicaCount))
			}
			_, queries := c.measureShares(3 * time.Second)
			assert.Less(t, getPercentile(queries, 50), 5*hotCPUTime)
			assert.Zero(t, countFailures(queries))
		})
	}
}

func TestSlowMachinesGetAShareByTheirCapacity(t *testing.T) {
	// The fast machine alone would need 1.25 times its cores.
	runHotOrg(t, []float64{0, 0.5, 0.5}, 3, 1.25*searchCoreCount, func(t *testing.T, c *simulatedCluster) {
		c.measureShares(5 * time.Second)
		shares, queries := c.measureShares(3 * time.Second)
		assert.InDelta(t, 0.6, shares[0], 0.15)
		assert.Greater(t, min(shares[1], shares[2]), 0.1)
		assert.Zero(t, countFailures(queries))
	})
}

func TestNewReaderStartsSlowlyAndIsLeftWhileItLags(t *testing.T) {
	runHotOrg(t, make([]float64, 4), 3, 0.8*3*searchCoreCount, func(t *testing.T, c *simulatedCluster) {
		c.measureShares(4 * time.Second)
		reader := c.nodes[3]
		reader.slowdown.Store(3)
		c.addReader(1, reader)
		c.publishMap()
		for range 4 {
			shares, queries := c.measureShares(250 * time.Millisecond)
			assert.Less(t, shares[3], 0.3)
			assert.Zero(t, countFailures(queries))
		}
		reader.slowdown.Store(1)
		c.measureShares(3 * time.Second)
		shares, _ := c.measureShares(time.Second)
		assert.InDelta(t, 0.25, shares[3], 0.05)

		reader.lag.Store(int64(time.Second))
		c.measureShares(2 * time.Second)
		shares, queries := c.measureShares(2 * time.Second)
		assert.Less(t, shares[3], 0.08)
		assert.Less(t, getPercentile(queries, 99), time.Second/3)
	})
}

func TestSmallOrgsKeepTheirReplicaBesideAHotOneOnNoisyMachines(t *testing.T) {
	runHotOrg(t, []float64{0.15, 0.15, 0.15}, 3, 2, func(t *testing.T, c *simulatedCluster) {
		for range 30 {
			c.orgs = append(c.orgs, simulatedOrg{partitionIDs: []keyspace.PartitionID{1}, queriesPerSecond: 50, cpuTime: time.Millisecond})
		}
		c.measureShares(3 * time.Second)
		_, queries := c.measureShares(3 * time.Second)
		assert.Less(t, computeAffinity(queries, 0, 0), 0.5)
		assert.Greater(t, computeAffinity(queries, 1, 30), 0.88)
	})
}
