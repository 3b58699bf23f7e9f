package changelog

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/changelog/raftgroup"
	"github.com/genswitch/genswitch/internal/node/changelog/wal"
)

// logDamage modifies a segment, in which entryOffset is inside the last acknowledged entry.
type logDamage func(data []byte, entryOffset int)

func invertBytes(data []byte) {
	for i := range data {
		data[i] ^= 0xff
	}
}

func invertTail(data []byte, entryOffset int) { invertBytes(data[entryOffset:]) }

func clearTail(data []byte, entryOffset int) { clear(data[entryOffset:]) }

// damageLog applies damage to a node's first segment, which has the entry of value.
func (c *testCluster) damageLog(nodeIndex int, value uint64, damage logDamage) {
	file, err := c.nodes[nodeIndex].disk.OpenReadWrite("/log/0000000000000001.wal", vfs.WriteCategoryUnspecified)
	c.requireNoError(err)
	data, err := io.ReadAll(file)
	c.requireNoError(err)
	damage(data, bytes.Index(data, encodeValue(value, 0)))
	_, err = file.WriteAt(data, 0)
	c.requireNoError(err)
	c.requireNoError(file.Close())
}

func TestSalvagedLogAnswersProofUnlessAWriteMayBeLost(t *testing.T) {
	invertEntry := func(data []byte, entryOffset int) { invertBytes(data[entryOffset:][:1]) }
	invertHeader := func(data []byte, _ int) { invertBytes(data[:44]) }
	clearFirstRecord := func(data []byte, _ int) { clear(data[:100]) }
	findLastRecord := func(data []byte) int {
		const recordHeaderBytes = 21
		return bytes.LastIndex(data, append(encodeIncarnationRecord(1).Prefix, encodeIncarnationRecord(1).Data[0])) - recordHeaderBytes
	}
	invertAllButLastRecord := func(data []byte, entryOffset int) { invertBytes(data[entryOffset:findLastRecord(data)]) }
	clearLastRecord := func(data []byte, _ int) { clear(data[findLastRecord(data)+10:]) }
	for name, scenario := range map[string]struct {
		damage                                    logDamage
		isOtherDiskOld, lacksCommitFile, isServed bool
		// isWriteLost marks an expected failure: the disks equal those after a power loss before the acknowledgement.
		isWriteLost bool
	}{
		"one damaged record":               {damage: invertEntry, isServed: true},
		"a torn tail":                      {damage: clearTail, isServed: true},
		"a torn record header":             {damage: clearLastRecord, isServed: true},
		"a damaged segment header":         {damage: invertHeader, isServed: true},
		"damage up to the group's end":     {damage: invertAllButLastRecord},
		"the other holder's disk is old":   {damage: invertEntry, isOtherDiskOld: true, lacksCommitFile: true},
		"a torn tail and an old disk":      {damage: clearLastRecord, isOtherDiskOld: true, lacksCommitFile: true, isServed: true},
		"a damaged header and an old disk": {damage: invertHeader, isOtherDiskOld: true, lacksCommitFile: true, isServed: true},
		"a damaged tail and an old disk":   {damage: invertTail, isOtherDiskOld: true, lacksCommitFile: true},
		"a zeroed tail and an old disk":    {damage: clearTail, isOtherDiskOld: true},
		"a zeroed start":                   {damage: clearFirstRecord, isServed: true},
		"a zeroed start and an old disk":   {damage: clearFirstRecord, isOtherDiskOld: true, lacksCommitFile: true, isServed: true},

		"a zeroed tail, an old disk and no commit file": {damage: clearTail, isOtherDiskOld: true, lacksCommitFile: true, isWriteLost: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 1, 3, 3, 1, nil)
			c.lastValue.Store(0x0123456789abcdef)
			c.requireValues(1, c.appendValues(1, 3, 0), nodeA, nodeB, nodeC)
			oldDisk := c.copyDisk(nodeB)
			c.stopNode(nodeC)
			acknowledged := c.appendValues(1, 1, 0)
			c.requireValues(1, acknowledged, nodeA)
			// A later record of no group shows that the last entry was synced.
			c.stopReplica(nodeA, 1)
			c.requireNoError(c.getHost(nodeA).waitUntilDurable(c.getHost(nodeA).appendRecords()))
			c.getHost(nodeA).incarnations.rewriteRecord()
			c.requireNoError(c.getHost(nodeA).waitUntilDurable(c.getHost(nodeA).appendRecords()))
			c.stopNode(nodeA, nodeB)
			c.damageLog(nodeA, acknowledged[0], scenario.damage)
			if scenario.lacksCommitFile {
				c.requireNoError(c.nodes[nodeA].disk.Remove("/log/" + commitFileName))
			}
			c.replaceByEmptyDiskWithSalvagedLog()
			if scenario.isOtherDiskOld {
				c.nodes[nodeB].disk = oldDisk
			}
			c.rebootNode(nodeB)
			c.rebootNode(nodeC)
			switch {
			case scenario.isServed:
				c.requireValues(1, acknowledged, nodeB, nodeC)
			case scenario.isWriteLost:
				c.waitUntil("B serves without the acknowledged value", func() bool {
					values, isServed := c.readValues(nodeB, 1)
					return isServed && !slices.Contains(values, acknowledged[0])
				})
			default:
				c.requireNoService(1, nodeB, nodeC)
			}
		})
	}
}

// Such a log would end before an acknowledged entry, and let an old disk prove itself without it.
func TestTornTailBeforeTheMarkIsNotSalvaged(t *testing.T) {
	requireSalvageError(t, invertTail, "known to be old")
}

func TestLogWithoutHeaderAndRecordsIsNotSalvaged(t *testing.T) {
	requireSalvageError(t, func(data []byte, _ int) { invertBytes(data) }, "invalid header")
}

func requireSalvageError(t *testing.T, damage logDamage, expected string) {
	t.Parallel()
	c := startCluster(t, 1, 1, 1, 1, nil)
	c.lastValue.Store(0x0123456789abcdef)
	acknowledged := c.appendValues(1, 1, 0)
	c.stopNode(nodeA)
	c.damageLog(nodeA, acknowledged[0], damage)
	if _, err := SalvageLog(c.nodes[nodeA].disk, "/log", c.markDirectory, c.nodes[nodeA].id); err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("SalvageLog returned %v, expected %q", err, expected)
	}
}

func TestSalvageFindsIncarnationAfterDamageToFirstSector(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 1, 1, 1, nil)
	values := c.appendValues(1, 32, 0)
	expected := c.getHost(nodeA).incarnations.own
	c.stopNode(nodeA)
	c.damageLog(nodeA, values[0], func(data []byte, _ int) { clear(data[:512]) })
	c.requireNoError(RemoveMark(c.markDirectory, c.nodes[nodeA].id))
	salvaged, err := SalvageLog(c.nodes[nodeA].disk, "/log", c.markDirectory, c.nodes[nodeA].id)
	c.requireNoError(err)
	if incarnation(salvaged.Owner.Value) != expected || len(salvaged.Replicas) != 1 {
		t.Fatalf("SalvageLog returned %v, expected incarnation %d and one replica", salvaged, expected)
	}
}

func TestSalvageBoundsLastTermDespiteLaterVotes(t *testing.T) {
	encodeState := func(term, lastIndex uint64, truncated entryID) wal.Record {
		return encodeStateRecord(1, &pb.RaftReplicaState{
			Membership: &pb.RaftMembership{}, Term: term, LastIndex: lastIndex, TruncatedTerm: truncated.Term, TruncatedIndex: truncated.Index,
		})
	}
	encodeEntry := func(term, index uint64) wal.Record {
		return encodeEntryRecord(1, &raftpb.Entry{Term: &term, Index: &index})
	}
	initial := entryID{Term: 1, Index: raftgroup.BootstrapIndex}
	first, overwriting, vote := encodeEntry(2, 2), encodeEntry(3, 3), encodeState(5, 3, initial)
	common := []wal.Record{encodeState(1, 1, initial), first, encodeEntry(2, 3), encodeState(2, 3, initial)}
	overwrite := []wal.Record{overwriting, encodeState(3, 3, initial), vote}
	snapshot := []wal.Record{encodeState(4, 9, entryID{Term: 4, Index: 9}), encodeState(5, 9, entryID{Term: 4, Index: 9})}
	for name, scenario := range map[string]struct {
		records  []wal.Record
		damaged  wal.Record
		expected entryID
	}{
		"a vote":                           {[]wal.Record{vote}, first, entryID{Term: 2, Index: 3}},
		"a damaged entry of an overwrite":  {overwrite, overwriting, entryID{Term: 3, Index: 3}},
		"a damaged record before a vote":   {overwrite, overwrite[1], entryID{Term: 5, Index: 3}},
		"a snapshot":                       {snapshot, first, entryID{Term: 4, Index: 9}},
		"an entry that compaction repeats": {append(slices.Clone(overwrite), first, vote), first, entryID{Term: 3, Index: 3}},
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			log, err := wal.Open(wal.Config{
				FS: vfs.Default, Directory: directory, SegmentBytes: 1 << 20,
				OnSync: func(wal.Position) error { return nil }, OnBatchEnd: func() {}, OnError: func(err error) { t.Error(err) },
			}, newReplayedLog().replayRecord)
			require.NoError(t, err)
			durable := make(chan struct{})
			log.Append(slices.Concat(common, scenario.records), func([]wal.Location) { close(durable) })
			<-durable
			require.NoError(t, log.Close())

			path := filepath.Join(directory, "0000000000000001.wal")
			data, err := os.ReadFile(path)
			require.NoError(t, err)
			invertBytes(data[bytes.Index(data, slices.Concat(scenario.damaged.Prefix, scenario.damaged.Data)):][:1])
			require.NoError(t, os.WriteFile(path, data, 0o600))

			salvaged, err := SalvageLog(vfs.Default, directory, t.TempDir(), 1)
			require.NoError(t, err)
			require.Len(t, salvaged.Replicas, 1)
			reply := salvaged.Replicas[0].Reply
			require.Equal(t, scenario.expected, raftgroup.GetLastID(reply))
			require.EqualValues(t, 5, reply.Term)
		})
	}
}

// replaceByEmptyDiskWithSalvagedLog starts the stopped A after a reboot, as package node does with a corrupt log.
func (c *testCluster) replaceByEmptyDiskWithSalvagedLog() {
	c.requireNoError(RemoveMark(c.markDirectory, c.nodes[nodeA].id))
	salvaged, err := SalvageLog(c.nodes[nodeA].disk, "/log", c.markDirectory, c.nodes[nodeA].id)
	c.requireNoError(err)
	c.eraseDisk(nodeA)
	c.configure = func(config *Config) { config.SalvagedLog = salvaged }
	c.startNode(nodeA)
	c.configure = nil
}

// The leader's log is the longest by an entry that was never acknowledged.
func TestLongestLogIsCompletedFromPeersUnlessItsDamagedEntryIsOnNone(t *testing.T) {
	for name, isOnPeers := range map[string]bool{"the peers have the entry": true, "no peer has the entry": false} {
		t.Run(name, func(t *testing.T) {
			c := startWithLeaderA(t, 3)
			c.lastValue.Store(0x0123456789abcdef)
			acknowledged := c.appendValues(1, 3, 0)
			c.requireValues(1, acknowledged, nodeA, nodeB, nodeC)
			const unacknowledged = 0xfedcba9876543210
			// B and C must neither get the entry, nor elect a leader afterwards.
			var isNetworkDown atomic.Bool
			c.network.setFilter(func(_ link, message *pb.RaftMessage) bool {
				return !isNetworkDown.Load() && !slices.ContainsFunc(message.GetProtocol().GetEntries(), func(entry *pb.RaftEntry) bool { return bytes.Equal(entry.Data, encodeValue(unacknowledged, 0)) })
			})
			leader, _ := c.findReplica(nodeA, 1)
			c.waitUntil("A has logged the entry", func() (isLogged bool) {
				leader.update(func() {
					if isLogged = leader.node.Propose(encodeValue(unacknowledged, 0)) == nil; isLogged {
						isNetworkDown.Store(true)
						leader.processReady()
						leader.stopReplica()
					}
				})
				return isLogged
			})
			c.requireNoError(c.getHost(nodeA).waitUntilDurable(c.getHost(nodeA).appendRecords()))
			c.stopNode(nodeB, nodeC, nodeA)
			c.network.filterMessage.Store(nil)
			damaged := uint64(unacknowledged)
			if isOnPeers {
				damaged = acknowledged[0]
			}
			c.damageLog(nodeA, damaged, func(data []byte, entryOffset int) { invertBytes(data[entryOffset:][:1]) })
			c.replaceByEmptyDiskWithSalvagedLog()
			c.rebootNode(nodeB)
			c.rebootNode(nodeC)
			if !isOnPeers {
				c.requireNoService(1, nodeB, nodeC)
				c.recoverGroup(1, nodeB, nodeC)
			}
			c.requireValues(1, acknowledged, nodeB, nodeC)
		})
	}
}

func TestSalvagedTailLinksEntriesOfDifferentTermsOnlyWithoutDamage(t *testing.T) {
	buildTail := func(damageCount int, ids ...entryID) []*pb.RaftEntry {
		var tail salvagedTail
		for i, id := range ids {
			tail.addEntry(&raftpb.Entry{Term: &id.Term, Index: &id.Index}, min(i, damageCount))
		}
		return tail.entries
	}
	last, sameTerm, laterTerm := entryID{Term: 5, Index: 91}, entryID{Term: 5, Index: 92}, entryID{Term: 6, Index: 92}
	require.Len(t, findExtension(buildTail(0, last, laterTerm), last), 1)
	require.Len(t, findExtension(buildTail(0, sameTerm), last), 1)
	require.Len(t, findExtension(buildTail(1, last, sameTerm), entryID{Term: 5, Index: 90}), 2)
	require.Empty(t, findExtension(buildTail(1, last, laterTerm), last), "the damaged record may have replaced entry 91")
	require.Empty(t, findExtension(buildTail(0, last, sameTerm), entryID{Term: 4, Index: 91}))
	require.Empty(t, findExtension(buildTail(0, sameTerm), entryID{Term: 5, Index: 90}))
}
