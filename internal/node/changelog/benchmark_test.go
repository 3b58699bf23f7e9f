package changelog

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/genswitch/genswitch/internal/base/apierror"
)

// startBenchmarkCluster starts three nodes with default settings and their logs on a real disk.
func startBenchmarkCluster(b *testing.B, groupCount int) *testCluster {
	directory := b.TempDir()
	c := startCluster(b, 1, 3, 3, groupCount, func(config *Config) {
		config.FS, config.Directory, config.MarkDirectory = vfs.Default, filepath.Join(directory, config.Address), ""
		config.Timing, config.SegmentBytes, config.SegmentCount = nil, 0, 0
	})
	b.Cleanup(func() {
		for _, node := range c.nodes {
			c.requireNoError(RemoveMark("", node.id))
		}
	})
	for _, groupID := range c.groupIDs {
		c.appendValues(groupID, 1, 0)
	}
	return c
}

// runClients shares b.N calls of operation among clientCount goroutines, and reports their latency.
func runClients(b *testing.B, clientCount int, operation func(number int) error) {
	var clients sync.WaitGroup
	var startedCount atomic.Int64
	latencies := make([]time.Duration, b.N)
	b.ResetTimer()
	for range clientCount {
		clients.Go(func() {
			for number := int(startedCount.Add(1)) - 1; number < b.N; number = int(startedCount.Add(1)) - 1 {
				start := time.Now()
				if err := operation(number); err != nil {
					b.Error(err)
					return
				}
				latencies[number] = time.Since(start)
			}
		})
	}
	clients.Wait()
	b.StopTimer()
	slices.Sort(latencies)
	b.ReportMetric(float64(latencies[b.N/2].Microseconds()), "p50-us")
	b.ReportMetric(float64(latencies[b.N*99/100].Microseconds()), "p99-us")
}

func BenchmarkPropose(b *testing.B) {
	for _, load := range []struct{ groupCount, clientCount, size int }{{1, 1, 256}, {1, 256, 256}, {60, 256, 256}, {1, 32, 1 << 20}, {60, 32, 1 << 20}} {
		b.Run(fmt.Sprintf("groups=%d/clients=%d/bytes=%d", load.groupCount, load.clientCount, load.size), func(b *testing.B) {
			c, data := startBenchmarkCluster(b, load.groupCount), encodeValue(1, load.size)
			b.SetBytes(int64(load.size))
			runClients(b, load.clientCount, func(number int) error {
				for nodeIndex := 0; ; {
					group, _ := c.findReplica(nodeIndex, c.groupIDs[number%load.groupCount])
					if _, err := group.Propose(context.Background(), data, ClassBulk); apierror.HasCode(err, apierror.NotLeader) {
						nodeIndex = (nodeIndex + 1) % len(c.nodes)
					} else if !apierror.HasCode(err, apierror.Overloaded) {
						return err
					}
				}
			})
		})
	}
}

// BenchmarkFollowerReadBarrier also reports the CPU time of all three nodes, the writer's included.
func BenchmarkFollowerReadBarrier(b *testing.B) {
	for _, load := range []struct{ clientCount, writerCount int }{{1, 0}, {64, 0}, {1, 1}} {
		b.Run(fmt.Sprintf("clients=%d/writers=%d", load.clientCount, load.writerCount), func(b *testing.B) {
			c := startBenchmarkCluster(b, 1)
			leader, _ := c.findReplica(c.waitForLeader(1), 1)
			group, _ := c.findReplica((c.waitForLeader(1)+1)%3, 1)
			ctx, cancel := context.WithCancel(b.Context())
			var writers sync.WaitGroup
			for range load.writerCount {
				writers.Go(func() {
					for ctx.Err() == nil {
						_, _ = leader.Propose(ctx, encodeValue(1, 256), ClassEdit)
					}
				})
			}
			var before, after unix.Timespec
			c.requireNoError(unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &before))
			runClients(b, load.clientCount, func(int) error { return group.WaitForReadBarrier(ctx) })
			c.requireNoError(unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &after))
			b.ReportMetric(float64(after.Nano()-before.Nano())/1e3/float64(b.N), "CPU-us/op")
			cancel()
			writers.Wait()
		})
	}
}

// BenchmarkFailover measures the time from a leader's isolation to the next acknowledged write.
func BenchmarkFailover(b *testing.B) {
	c := startBenchmarkCluster(b, 1)
	runClients(b, 1, func(int) error {
		leader := c.waitForLeader(1)
		c.setIsolated(leader, true)
		c.waitUntil("another node acknowledges a write", func() bool {
			_, _, firstErr := c.proposeValue((leader+1)%3, 1, 0)
			_, _, secondErr := c.proposeValue((leader+2)%3, 1, 0)
			return firstErr == nil || secondErr == nil
		})
		c.setIsolated(leader, false)
		c.waitUntil("the former leader follows", func() bool { _, isServed := c.readValues(leader, 1); return isServed })
		return nil
	})
}

// BenchmarkFollowerReboot measures the longest pause in writes while a follower proves its disk.
func BenchmarkFollowerReboot(b *testing.B) {
	c := startBenchmarkCluster(b, 1)
	var longestPause time.Duration
	for b.Loop() {
		leader := c.waitForLeader(1)
		follower, term := (leader+1)%3, c.getStatus(leader, 1).Term
		c.stopNode(follower)
		c.requireNoError(RemoveMark("", c.nodes[follower].id))
		c.startNode(follower)
		for isProven := false; !isProven; {
			status := c.getStatus(follower, 1)
			isProven = !status.Unproven && status.Term > term && status.Leader != 0
			start := time.Now()
			c.appendValues(1, 1, 0)
			longestPause = max(longestPause, time.Since(start))
		}
	}
	b.ReportMetric(float64(longestPause.Microseconds()), "max-pause-us")
}
