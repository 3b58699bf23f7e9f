package changelog

import (
	"bytes"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// damageLog inverts the bytes that selectBytes takes from a node's first segment, from the entry of value on.
func (c *testCluster) damageLog(nodeIndex int, value uint64, selectBytes func([]byte) []byte) {
	file, err := c.nodes[nodeIndex].disk.OpenReadWrite("/log/0000000000000001.wal", vfs.WriteCategoryUnspecified)
	c.requireNoError(err)
	data, err := io.ReadAll(file)
	c.requireNoError(err)
	offset := bytes.Index(data, encodeValue(value, 0))
	damaged := selectBytes(data[offset:])
	for i := range damaged {
		damaged[i] ^= 0xff
	}
	_, err = file.WriteAt(data[offset:], int64(offset))
	c.requireNoError(err)
	c.requireNoError(file.Close())
}

func TestSalvagedLogAnswersProofUnlessAWriteMayBeLost(t *testing.T) {
	selectFirstByte := func(data []byte) []byte { return data[:1] }
	findLastRecord := func(data []byte) int {
		const recordHeaderBytes = 21
		return bytes.LastIndex(data, append(encodeIncarnationRecord(1).Prefix, encodeIncarnationRecord(1).Data[0])) - recordHeaderBytes
	}
	selectAllButLastRecord := func(data []byte) []byte { return data[:findLastRecord(data)] }
	selectLastRecord := func(data []byte) []byte { return data[findLastRecord(data):] }
	for name, scenario := range map[string]struct {
		selectDamagedBytes       func([]byte) []byte
		isOtherDiskOld, isServed bool
	}{
		"one damaged record":             {selectFirstByte, false, true},
		"a torn tail":                    {slices.Clip[[]byte], false, true},
		"damage up to the group's end":   {selectAllButLastRecord, false, false},
		"the other holder's disk is old": {selectFirstByte, true, false},
		"a torn tail and an old disk":    {selectLastRecord, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 1, 3, 3, 1, nil)
			c.lastValue.Store(0x0123456789abcdef)
			c.requireValues(1, c.appendValues(1, 3, 0), nodeA, nodeB, nodeC)
			oldDisk := c.copyDisk(nodeB)
			c.stopNode(nodeC)
			acknowledged := c.appendValues(1, 1, 0)
			// A later record of no group shows that the last entry was synced.
			c.stopReplica(nodeA, 1)
			c.requireNoError(c.getHost(nodeA).waitUntilDurable(c.getHost(nodeA).appendRecords()))
			c.getHost(nodeA).incarnations.rewriteRecord()
			c.requireNoError(c.getHost(nodeA).waitUntilDurable(c.getHost(nodeA).appendRecords()))
			c.stopNode(nodeA, nodeB)
			c.damageLog(nodeA, acknowledged[0], scenario.selectDamagedBytes)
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

// Such a log would end before an acknowledged entry, and let an old disk prove itself without it.
func TestTornTailBeforeTheMarkIsNotSalvaged(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 1, 1, 1, nil)
	c.lastValue.Store(0x0123456789abcdef)
	acknowledged := c.appendValues(1, 1, 0)
	c.stopNode(nodeA)
	c.damageLog(nodeA, acknowledged[0], slices.Clip[[]byte])
	if _, err := SalvageLog(c.nodes[nodeA].disk, "/log", c.markDirectory, c.nodes[nodeA].id); err == nil || !strings.Contains(err.Error(), "known to be old") {
		t.Fatalf("SalvageLog returned %v, expected a log that is known to be old", err)
	}
}
