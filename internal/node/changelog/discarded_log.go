package changelog

import (
	"bytes"
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/changelog/wal"
)

// DiscardedLog is the log directory of an identity that no longer runs. It may be corrupt.
type DiscardedLog struct {
	FS        vfs.FS
	Directory string
}

// RedactEntries replaces the data of each intact entry of a partition by redact's result, as in RedactableStateMachine.
func (l DiscardedLog) RedactEntries(redact func(data []byte) []byte) error {
	return wal.RewriteRecords(l.FS, l.Directory, func(payload []byte) {
		if entry, err := decodeEntryRecord(payload); err == nil && isPartitionRecord(decodeGroupID(payload), entry.GetType()) {
			copy(entry.Data, redact(entry.Data))
		}
	})
}

// ReadEntries passes the data of each intact entry of a partition to visit, which must not retain it. Unlike the other methods, it
// also accepts the directory of a running Host.
func (l DiscardedLog) ReadEntries(visit func(data []byte) error) error {
	return wal.ReadRecords(l.FS, l.Directory, func(_ wal.Location, payload []byte) error {
		if entry, err := decodeEntryRecord(payload); err == nil && isPartitionRecord(decodeGroupID(payload), entry.GetType()) {
			return visit(entry.Data)
		}
		return nil
	})
}

// RemoveSnapshots deletes all snapshot files. Like a start, it first passes each accepted one to restore.
func (l DiscardedLog) RemoveSnapshots(restore func(id GroupID, index uint64, stream io.Reader) error) error {
	log, files := newReplayedLog(), &snapshotFiles{config: &Config{FS: l.FS, Directory: l.Directory}}
	if _, err := wal.Salvage(l.FS, l.Directory, log.replayRecord, func() {}, func() {}); err != nil {
		return err
	}
	failures := files.removeUnusedSnapshotFiles(log.replicas)
	for id, replica := range log.replicas {
		isUnfinished, err := files.hasSnapshotFile(replica.state.GetSnapshotId())
		if isUnfinished {
			err = files.restoreSnapshotFile(replica.state.SnapshotId, replica.state.TruncatedIndex, func(index uint64, stream io.Reader) error {
				return restore(id, index, stream)
			})
		}
		failures = errors.Join(failures, err)
	}
	return failures
}

// RedactSalvagedLog removes from each tail the entries up to the last one that redact changes, and reports whether there was
// any. A peer must never append a redacted entry.
func RedactSalvagedLog(salvaged *pb.RaftSalvagedLog, redact func(data []byte) []byte) (isChanged bool) {
	for _, replica := range salvaged.GetReplicas() {
		tail := replica.Tail
		for i, entry := range tail {
			if isPartitionRecord(GroupID(replica.GroupId), raftpb.EntryType(entry.Type)) && !bytes.Equal(redact(entry.Data), entry.Data) {
				replica.Tail, isChanged = tail[i+1:], true
			}
		}
	}
	return isChanged
}

func isPartitionRecord(id GroupID, entryType raftpb.EntryType) bool {
	return id != ControlGroupID && entryType == raftpb.EntryNormal
}
