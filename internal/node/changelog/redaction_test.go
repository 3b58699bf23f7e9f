package changelog

import (
	"bytes"
	"io"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/base/statefile"
)

var secretSuffix = []byte("secret")

func redactSecret(data []byte) []byte {
	return bytes.ReplaceAll(data, secretSuffix, make([]byte, len(secretSuffix)))
}

func (m *testMachine) GetRedactedIndex() uint64 { return m.redactedIndex.Load() }

func (m *testMachine) RedactEntry(data []byte) []byte { return redactSecret(data) }

// tryRedactState changes the digests of all later entries, and reports whether RedactState has allowed that.
func (c *testCluster) tryRedactState(nodeIndex int) bool {
	group, machine := c.findReplica(nodeIndex, 1)
	c.requireNoError(group.RedactState(func(lastIndex uint64) error {
		machine.redactedIndex.Store(lastIndex)
		return nil
	}))
	return machine.GetRedactedIndex() != 0
}

func hasSecret(t *testing.T, filesystem vfs.FS, directory string) bool {
	names, err := filesystem.List(directory)
	require.NoError(t, err)
	return slices.ContainsFunc(names, func(name string) bool {
		file, err := filesystem.Open(filesystem.PathJoin(directory, name))
		require.NoError(t, err)
		data, err := io.ReadAll(file)
		require.NoError(t, err)
		require.NoError(t, file.Close())
		return bytes.Contains(data, secretSuffix)
	})
}

func TestRedactedReplicaKeepsItsVoteAndContinuesOnlyFromASnapshot(t *testing.T) {
	c, _ := startSizedCluster(t)
	c.requireValues(1, c.appendValues(1, 3, 0), nodeA, nodeB, nodeC)
	require.False(t, c.tryRedactState(nodeC), "the log has every committed entry")

	// nodeC receives the entry with the secret, but neither its commit nor a later entry.
	var secretIndex atomic.Uint64
	var withholdsCommit atomic.Bool
	withholdsCommit.Store(true)
	c.dropMessages(func(path link, body *pb.RaftProtocolMessage) bool {
		if path.to != c.nodes[nodeC].address || body == nil {
			// A request for a digest has the commit too.
			return path.to == c.nodes[nodeC].address && withholdsCommit.Load()
		}
		for _, entry := range body.Entries {
			if bytes.HasSuffix(entry.Data, secretSuffix) {
				secretIndex.CompareAndSwap(0, entry.Index)
			}
		}
		if index := secretIndex.Load(); index != 0 {
			body.Entries = slices.DeleteFunc(slices.Clone(body.Entries), func(entry *pb.RaftEntry) bool { return entry.Index > index })
			if withholdsCommit.Load() {
				body.Commit = min(body.Commit, index-1)
			}
		}
		// nodeC never leads.
		return body.Type != int32(raftpb.MsgApp) && body.Type != int32(raftpb.MsgHeartbeat)
	})
	redacted, machine := c.findReplica(nodeC, 1)
	c.waitUntil("nodeC does not lead", func() bool {
		redacted.WakeReplicas()
		return !redacted.GetStatus().IsLeader
	})
	c.waitUntil("the secret is committed", func() bool {
		_, err := c.getHost(c.waitForLeader(1)).GetGroup(1).Propose(t.Context(), append(encodeValue(c.lastValue.Add(1), 0), secretSuffix...), ClassUrgent)
		return err == nil
	})
	values, host := c.appendValues(1, 2, 0), redacted.host
	c.waitUntil("nodeC has logged the secret", func() bool { return hasSecret(t, host.config.FS, host.config.Directory) })
	// nodeC refuses snapshots, as on a full disk.
	for range maxIncomingSnapshots {
		host.incomingSnapshots <- struct{}{}
	}
	c.waitUntil("nodeC is redacted", func() bool { return c.tryRedactState(nodeC) })
	require.NoError(t, host.PurgeLog(t.Context()))
	require.Less(t, redacted.GetStatus().AppliedIndex, secretIndex.Load())
	require.False(t, hasSecret(t, host.config.FS, host.config.Directory))

	withholdsCommit.Store(false)
	c.waitUntil("nodeC applies the end of its log", func() bool { return redacted.GetStatus().AppliedIndex == secretIndex.Load() })
	var sentDigest atomic.Pointer[pb.RaftDigest]
	peer := c.getHost(nodeB).GetGroup(1).memberID
	exchangeDigests := func() {
		redacted.update(func() {
			redacted.digests.receiveDigest(peer, &pb.RaftMessage{Digest: &pb.RaftDigest{AppliedIndex: secretIndex.Load()}})
			sentDigest.CompareAndSwap(nil, redacted.digests.describeDigest(peer, 0))
		})
	}
	exchangeDigests()
	require.Nil(t, sentDigest.Load())
	machine.onRestore.Store(&exchangeDigests)
	values = c.requireValues(1, values, nodeA, nodeB)
	c.stopNode(nodeA)
	c.network.filterMessage.Store(nil)
	for range maxIncomingSnapshots {
		<-host.incomingSnapshots
	}
	c.requireValues(1, append(values, c.appendValues(1, 1, 0)...), nodeB, nodeC)
	require.Positive(t, machine.getRestoreCount())
	require.False(t, machine.wasDiverged.Load())
	require.Nil(t, sentDigest.Load(), "a digest of the redacted state was sent during the restore")
}

func TestLeaderThatMissedCommitSendsSnapshotToRedactedReplica(t *testing.T) {
	runWithQuiescentCluster(t, 3, 1, func(t *testing.T, c *testCluster) {
		c.requireValues(1, c.appendValues(1, 3, 0), nodeA, nodeB, nodeC)
		redacted, machine := c.findReplica(nodeC, 1)
		lastIndex := redacted.GetStatus().CommitIndex
		// nodeB gets the next entry but not its commit, and nodeC the commit but not the entry.
		c.network.setFilter(func(path link, message *pb.RaftMessage) bool {
			if body := message.GetProtocol(); path.to == c.nodes[nodeB].address && body != nil {
				body.Commit = min(body.Commit, lastIndex)
			}
			return message.GetProtocol() != nil && (path.to != c.nodes[nodeC].address || message.GetProtocol().Type != int32(raftpb.MsgApp))
		})
		value, _, _ := c.proposeValue(nodeA, 1, 0) // No quorum confirms it.
		c.setPairCut(nodeA, nodeC, true)
		require.True(t, c.tryRedactState(nodeC))
		c.stopNode(nodeA)
		require.Equal(t, lastIndex, c.getStatus(nodeB, 1).CommitIndex)
		c.network.filterMessage.Store(nil)
		c.requireValues(1, append(c.appendValues(1, 1, 0), value), nodeB, nodeC)
		require.Positive(t, machine.getRestoreCount())
	})
}

func TestDiscardedLogRestoresItsAcceptedSnapshotAndKeepsNoSecret(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 1, 1, 1, nil)
	c.appendValues(1, 1, 0)
	host, group := c.getHost(nodeA), c.getHost(nodeA).GetGroup(1)
	const acceptedID, partialID = 1, 2
	group.update(func() { group.state.SnapshotId = acceptedID })
	_, err := group.Propose(t.Context(), append(encodeValue(c.lastValue.Add(1), 0), secretSuffix...), ClassUrgent)
	require.NoError(t, err)
	discarded := DiscardedLog{FS: c.copyDisk(nodeA), Directory: host.config.Directory}
	var encoded bytes.Buffer
	require.NoError(t, encodeSnapshot(&encoded, bytes.NewReader(secretSuffix).WriteTo))
	for _, id := range []uint64{acceptedID, partialID} {
		require.NoError(t, statefile.ReplaceFile(discarded.FS, host.snapshotFiles.getSnapshotPath(id), encoded.Bytes()))
	}

	var restored []byte
	require.NoError(t, discarded.RemoveSnapshots(func(_ GroupID, _ uint64, stream io.Reader) error {
		data, err := io.ReadAll(stream)
		restored = append(restored, data...)
		return err
	}))
	require.Equal(t, secretSuffix, restored)
	require.True(t, hasSecret(t, discarded.FS, discarded.Directory))
	require.NoError(t, discarded.RedactEntries(redactSecret))
	require.False(t, hasSecret(t, discarded.FS, discarded.Directory))
}

func TestSalvagedLogOffersNoRedactedEntry(t *testing.T) {
	tail := []*pb.RaftEntry{{Index: 4}, {Index: 5, Data: secretSuffix}, {Index: 6, Data: []byte("kept")}}
	salvaged := &pb.RaftSalvagedLog{Replicas: []*pb.RaftSalvagedReplica{{GroupId: 1, Tail: tail}, {GroupId: uint32(ControlGroupID), Tail: tail}}}
	require.True(t, RedactSalvagedLog(salvaged, redactSecret))
	require.Equal(t, tail[2:], salvaged.Replicas[0].Tail)
	require.Equal(t, tail, salvaged.Replicas[1].Tail)
	require.False(t, RedactSalvagedLog(salvaged, redactSecret))
}
