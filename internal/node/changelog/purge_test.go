package changelog

import (
	"bytes"
	"io"
	"sync/atomic"
	"testing"
)

// readLogFiles returns the concatenated, synced contents of a node's log directory.
func (c *testCluster) readLogFiles(nodeIndex int) (contents []byte) {
	disk := c.nodes[nodeIndex].disk
	names, err := disk.List("/log")
	c.requireNoError(err)
	for _, name := range names {
		if file, err := disk.Open("/log/" + name); err == nil {
			data, err := io.ReadAll(file)
			c.requireNoError(err)
			c.requireNoError(file.Close())
			contents = append(contents, data...)
		}
	}
	return contents
}

func TestPurgeRemovesAppliedEntriesFromAllFiles(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 3, 3, 2, nil)
	c.lastValue.Store(0x0123456789abcdef)
	values := c.requireValues(1, c.appendValues(1, 1, 0), nodeA, nodeB, nodeC)
	for nodeIndex := range c.nodes {
		wasPresent := bytes.Contains(c.readLogFiles(nodeIndex), encodeValue(values[0], 0))
		c.requireNoError(c.getHost(nodeIndex).PurgeLog(t.Context()))
		if isPresent := bytes.Contains(c.readLogFiles(nodeIndex), encodeValue(values[0], 0)); isPresent || !wasPresent {
			t.Fatalf("node %d has the entry before the purge: %t, after it: %t", nodeIndex, wasPresent, isPresent)
		}
	}
	c.cutPower(nodeA, nodeB, nodeC)
	c.startNode(nodeA, nodeB, nodeC)
	c.requireValues(1, values, nodeA, nodeB, nodeC)
}

func TestLowSpaceTruncatesLogWithoutFurtherWrites(t *testing.T) {
	t.Parallel()
	var availableBytes atomic.Uint64
	availableBytes.Store(5 << 30)
	c := startCluster(t, 1, 3, 3, 1, func(config *Config) { config.FS, config.SegmentCount = sizedFS{config.FS, &availableBytes}, 64 })
	values := c.requireValues(1, c.appendValues(1, 64, 4096), nodeA, nodeB, nodeC)
	availableBytes.Store(1 << 20)
	c.waitUntil("the log is under 32 KiB", func() bool { return len(c.readLogFiles(nodeA)) < 32<<10 })
	c.cutPower(nodeA)
	c.startNode(nodeA)
	c.requireValues(1, values, nodeA)
}
