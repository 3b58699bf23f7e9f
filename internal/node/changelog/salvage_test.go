package changelog

import (
	"bytes"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// damageLog inverts byteCount bytes of a node's first segment, from the entry of value on.
func (c *testCluster) damageLog(nodeIndex int, value uint64, byteCount int) {
	file, err := c.nodes[nodeIndex].disk.OpenReadWrite("/log/0000000000000001.wal", vfs.WriteCategoryUnspecified)
	c.requireNoError(err)
	data, err := io.ReadAll(file)
	c.requireNoError(err)
	offset := bytes.Index(data, encodeValue(value, 0))
	damaged := data[offset:min(offset+byteCount, len(data))]
	for i := range damaged {
		damaged[i] ^= 0xff
	}
	_, err = file.WriteAt(damaged, int64(offset))
	c.requireNoError(err)
	c.requireNoError(file.Close())
}

func TestSalvagedLogAnswersProofUnlessAWriteMayBeLost(t *testing.T) {
	for name, scenario := range map[string]struct {
		damagedBytes             int
		isOtherDiskOld, isServed bool
	}{
		"one damaged record":             {1, false, true},
		"damage up to the end":           {1 << 20, false, false},
		"the other holder's disk is old": {1, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 1, 3, 3, 1, nil)
			c.lastValue.Store(0x0123456789abcdef)
			c.requireValues(1, c.appendValues(1, 3, 0), nodeA, nodeB, nodeC)
			oldDisk := c.copyDisk(nodeB)
			c.stopNode(nodeC)
			acknowledged := c.appendValues(1, 1, 0)
			c.stopNode(nodeA, nodeB)
			c.damageLog(nodeA, acknowledged[0], scenario.damagedBytes)
			c.requireNoError(RemoveMark(c.markDirectory, c.nodes[nodeA].id))
			salvaged, err := SalvageLog(c.nodes[nodeA].disk, "/log", c.markDirectory, c.nodes[nodeA].id)
			c.requireNoError(err)
			c.eraseDisk(nodeA)
			c.configure = func(config *Config) { config.SalvagedLog = salvaged }
			c.startNode(nodeA)
			if c.configure = nil; scenario.isOtherDiskOld {
				c.nodes[nodeB].disk = oldDisk
			}
			c.rebootNode(nodeB)
			c.rebootNode(nodeC)
			if scenario.isServed {
				c.requireValues(1, acknowledged, nodeB, nodeC)
			} else {
				c.requireNoService(1, nodeB, nodeC)
			}
		})
	}
}
