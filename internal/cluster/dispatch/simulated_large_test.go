package dispatch

import (
	"cmp"
	"flag"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

var (
	largeQueryRate  = flag.Float64("large-query-rate", 0, "queries a second in TestSimulateLargeCluster, which is skipped at 0")
	largeReaderLoad = flag.Float64("large-reader-load", math.Inf(1), "cores of a partition's searches on each replica, above which it gets readers")
	largeLateShare  = flag.Float64("large-late-share", 0, "share of the messages that meet a stall of one core; 0.03 is like a build")
	largeSeed       = flag.Uint64("large-seed", 1, "seed of TestSimulateLargeCluster")
)

// addZipfOrgs adds 2,000 organizations, whose traffic is inverse to their rank. The largest has 12% of it, and 8 partitions.
// Each partition goes to the copyset with the least load, and gets readers on the nodes with the least.
func (c *simulatedCluster) addZipfOrgs(queryRate, readerLoad float64) {
	loads, sharedIDs := make([]float64, len(c.nodes)), map[int]keyspace.PartitionID{}
	for rank := 1; rank <= 2000; rank++ {
		org := simulatedOrg{queriesPerSecond: queryRate / 8.18 / float64(rank), cpuTime: 500 * time.Microsecond}
		partitionCount := int(math.Ceil(8 / float64(rank)))
		if partitionCount > 1 {
			org.cpuTime = 700 * time.Microsecond
		}
		load := org.queriesPerSecond * org.cpuTime.Seconds() * (1 + c.longQueryShare*longQueryFactor)
		for range partitionCount {
			// Small organizations are placed by their hash.
			copysetIndex := c.random.IntN(len(c.nodes) / 3)
			for index := range len(c.nodes) / 3 {
				if rank <= 50 && loads[3*index] < loads[3*copysetIndex] {
					copysetIndex = index
				}
			}
			if rank <= 50 {
				org.partitionIDs = append(org.partitionIDs, c.addPartition(copysetIndex))
			} else {
				if sharedIDs[copysetIndex] == 0 {
					sharedIDs[copysetIndex] = c.addPartition(copysetIndex)
				}
				org.partitionIDs = append(org.partitionIDs, sharedIDs[copysetIndex])
			}
			for index := range 3 {
				loads[3*copysetIndex+index] += load / float64(max(3, min(15, int(load/readerLoad))))
			}
		}
		c.orgs = append(c.orgs, org)
	}
	for _, org := range c.orgs {
		load := org.queriesPerSecond * org.cpuTime.Seconds() * (1 + c.longQueryShare*longQueryFactor)
		replicaCount := min(15, int(load/readerLoad))
		for _, id := range org.partitionIDs {
			for range replicaCount - 3 {
				placement := c.encodedMap.Partitions[id-1].Placement
				others := slices.DeleteFunc(slices.Clone(c.nodes), func(node *simulatedNode) bool {
					return node.stolenShare > 0.3 || slices.Contains(slices.Concat(placement.NodeIds, placement.ReaderNodeIds), node.id)
				})
				reader := slices.MinFunc(others, func(left, right *simulatedNode) int { return cmp.Compare(loads[left.id-1], loads[right.id-1]) })
				loads[reader.id-1] += load / float64(replicaCount)
				c.addReader(id, reader)
			}
		}
	}
	c.publishMap()
}

// computeAffinity returns the share of the queries of organizations from minOrgIndex on that their most used node has answered.
func computeAffinity(queries []simulatedQuery, minOrgIndex, maxOrgIndex int) float64 {
	type orgNode struct {
		orgIndex int
		nodeID   clustermap.NodeID
	}
	counts, maxCounts, totalCount, affineCount := map[orgNode]int{}, map[int]int{}, 0, 0
	for _, query := range queries {
		if key := (orgNode{query.orgIndex, query.nodeID}); key.orgIndex >= minOrgIndex && key.orgIndex <= maxOrgIndex {
			totalCount++
			if counts[key]++; counts[key] > maxCounts[key.orgIndex] {
				maxCounts[key.orgIndex]++
				affineCount++
			}
		}
	}
	return float64(affineCount) / float64(totalCount)
}

func getPercentile(queries []simulatedQuery, percent int) time.Duration {
	return queries[len(queries)*percent/100].latency.Round(100 * time.Microsecond)
}

func countFailures(queries []simulatedQuery) int {
	return len(slices.DeleteFunc(slices.Clone(queries), func(query simulatedQuery) bool { return query.err == nil }))
}

// TestSimulateLargeCluster prints the figures of journal/load-spreading.md. It takes about a minute.
func TestSimulateLargeCluster(t *testing.T) {
	if *largeQueryRate == 0 {
		t.Skip("-large-query-rate is 0")
	}
	fakeclock.RunTest(t, func(t *testing.T) {
		random, stolenShares := rand.New(rand.NewPCG(*largeSeed, 1)), make([]float64, 99)
		for index := range stolenShares {
			stolenShares[index] = min(0.6, 0.02+0.15*random.ExpFloat64())
		}
		c := startSimulatedCluster(t, *largeSeed, stolenShares)
		c.longQueryShare, c.lateMessageShare = 0.02, *largeLateShare
		c.addZipfOrgs(*largeQueryRate, *largeReaderLoad)
		c.runTraffic(6 * time.Second)
		queries := c.runTraffic(5 * time.Second)
		var maxRunTime, totalRunTime, callCount, probeCount, targetCount int64
		for _, node := range c.nodes {
			maxRunTime, totalRunTime = max(maxRunTime, node.runTime.Load()), totalRunTime+node.runTime.Load()
			callCount, probeCount = callCount+node.callCount.Load(), probeCount+node.probeCount.Load()
		}
		for _, query := range queries {
			targetCount += int64(len(c.orgs[query.orgIndex].partitionIDs))
		}
		largest := slices.DeleteFunc(slices.Clone(queries), func(query simulatedQuery) bool { return query.orgIndex != 0 })
		t.Logf("p50=%s p99=%s; largest p50=%s p99=%s; failed=%.2f%%; busiest/mean=%.2f, mean=%.2f slots; calls/target=%.3f probes/target=%.3f; affinity=%.2f",
			getPercentile(queries, 50), getPercentile(queries, 99), getPercentile(largest, 50), getPercentile(largest, 99),
			100*float64(countFailures(queries))/float64(len(queries)), float64(maxRunTime)*99/float64(totalRunTime), float64(totalRunTime)/99/5e9,
			float64(callCount)/float64(targetCount), float64(probeCount)/float64(targetCount), computeAffinity(queries, 50, 500))
	})
}
