package changelog

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/changelog/freshness"
	"github.com/genswitch/genswitch/internal/node/changelog/raftgroup"
	"github.com/genswitch/genswitch/internal/node/changelog/wal"
)

// A proof asks each voter only where its log ends, which a corrupt disk usually still shows. The node's
// next identity answers probes for the former one with that, so the other voters need not wait for it
// after a reboot. Its answer counts only if a running voter's log is as long. So it includes the intact end of the log, which
// a voter that has the damaged entries appends to its own.

// maxSalvagedTailBytes bounds the entries of all groups in a salvaged log, which is the response to a probe.
const maxSalvagedTailBytes = 8 << 20

// salvagedTail holds consecutive entries of one group's log, as they were at the last record read.
type salvagedTail struct {
	entries []*pb.RaftEntry
	// damageCount is the number of damaged ranges of the write-ahead log before the last of entries.
	damageCount int
}

// addEntry starts again after damage, which may hide that the last entry was replaced, unless one leader wrote both entries.
func (t *salvagedTail) addEntry(entry *raftpb.Entry, damageCount int) {
	if last := t.getLastID(); last.Index+1 != entry.GetIndex() || damageCount != t.damageCount && last.Term != entry.GetTerm() {
		t.entries = nil
	}
	t.entries = append(t.entries, &pb.RaftEntry{Type: int32(entry.GetType()), Term: entry.GetTerm(), Index: entry.GetIndex(), Data: bytes.Clone(entry.GetData())})
	t.damageCount = damageCount
}

func (t *salvagedTail) getLastID() entryID {
	if len(t.entries) == 0 {
		return entryID{}
	}
	last := t.entries[len(t.entries)-1]
	return entryID{Term: last.Term, Index: last.Index}
}

// applyState keeps the entries from the commit index on. A running voter has the earlier ones, unless its disk is old.
func (t *salvagedTail) applyState(state *pb.RaftReplicaState) {
	t.entries = slices.DeleteFunc(t.entries, func(entry *pb.RaftEntry) bool {
		return entry.Index < state.CommitIndex || entry.Index <= state.TruncatedIndex || entry.Index > state.LastIndex
	})
}

// findExtension returns the entries of tail that follow last in the log that tail is from, or nil if that log may lack last.
func findExtension(tail []*pb.RaftEntry, last entryID) []*pb.RaftEntry {
	for i, entry := range tail {
		if entry.Index == last.Index+1 && (entry.Term == last.Term || i > 0 && tail[i-1].Term == last.Term) {
			return tail[i:]
		}
	}
	return nil
}

// SalvageLog returns an upper bound of each group's log, for an identity that never runs again.
func SalvageLog(filesystem vfs.FS, directory, markDirectory string, nodeID NodeID) (_ *pb.RaftSalvagedLog, err error) {
	log, bounds := newReplayedLog(), map[GroupID]*pb.RaftStateReply{}
	tails, damageCount, followsSkippedRecord := map[GroupID]*salvagedTail{}, 0, false
	end, err := wal.Salvage(filesystem, directory, func(location wal.Location, payload []byte) error {
		defer func() { followsSkippedRecord = false }()
		if err := log.replayRecord(location, payload); err != nil || payload[0] == incarnationRecordKind {
			return err
		}
		// An append's entries are followed by a state, so either shows its end if the other is damaged.
		groupID := decodeGroupID(payload)
		tails[groupID] = cmp.Or(tails[groupID], &salvagedTail{})
		if entry, err := decodeEntryRecord(payload); err != nil {
			state := log.replicas[groupID].state
			tails[groupID].applyState(state)
			// A vote raises state.Term without an entry. A skipped record may have been an entry of that term.
			lastTerm := state.Term
			if previous := bounds[groupID]; previous != nil && !followsSkippedRecord {
				lastTerm = max(previous.LastTerm, state.TruncatedTerm)
			}
			if delete(bounds, groupID); state.Lifecycle == pb.RaftReplicaState_LIFECYCLE_ACTIVE && state.Membership != nil && !state.Stale {
				bounds[groupID] = &pb.RaftStateReply{Term: state.Term, LastTerm: lastTerm, LastIndex: state.LastIndex}
			}
		} else {
			tails[groupID].addEntry(entry, damageCount)
			if bound := bounds[groupID]; bound != nil {
				bound.LastTerm, bound.LastIndex = max(bound.LastTerm, entry.GetTerm()), max(bound.LastIndex, entry.GetIndex())
			}
		}
		return nil
	}, func() { followsSkippedRecord, damageCount = true, damageCount+1 }, func() {
		damageCount++
		clear(bounds)
	})
	if err != nil {
		return nil, err
	}
	var mark highWaterMark
	if err := mark.openFile(markDirectory, nodeID); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, mark.closeFile()) }()
	logFreshness, _ := mark.classifyLog(nodeID, log, func(marked wal.Position) bool {
		return marked.Segment == end.Segment && uint32(marked.Salt) == uint32(end.Salt) && marked.Length <= end.Length
	})
	if logFreshness == freshness.LogStale {
		return nil, fmt.Errorf("the log in %s is known to be old", directory)
	}
	commits, err := mark.readCommits()
	if err := errors.Join(err, mergeCommitFile(filesystem, directory, commits)); err != nil {
		return nil, err
	}
	salvaged := &pb.RaftSalvagedLog{Owner: &pb.RaftIncarnation{NodeId: uint64(nodeID), Value: uint64(log.ownIncarnation)}}
	remainingBytes := maxSalvagedTailBytes
	for groupID, bound := range bounds {
		bound.MarkedCommit = selectLaterCommit(commits[groupID], log.replicas[groupID].state.MarkedCommit)
		replica := &pb.RaftSalvagedReplica{GroupId: uint32(groupID), MemberId: log.replicas[groupID].state.MemberId, Reply: bound, Tail: tails[groupID].entries}
		if tails[groupID].getLastID() != raftgroup.GetLastID(bound) || replica.SizeVT() > remainingBytes {
			replica.Tail = nil
		}
		salvaged.Replicas, remainingBytes = append(salvaged.Replicas, replica), remainingBytes-replica.SizeVT()
	}
	return salvaged, nil
}

// acceptSalvagedReplies answers for the awaited voters whose salvaged logs hold nothing that the others lack.
func (f *freshnessCheck) acceptSalvagedReplies() {
	g := f.group
	for _, voter := range f.verifier.ListAwaitedVoters(f.getStatus()) {
		nodeID := memberID(voter).GetNodeID()
		stored, _ := g.host.reachability.salvagedLogs.Load(nodeID)
		salvaged, isPresent := stored.(*pb.RaftSalvagedLog)
		if !isPresent || g.host.incarnations.isFenced(salvaged.Owner) {
			g.host.reachability.startProbing(nodeID)
			continue
		}
		for _, replica := range salvaged.Replicas {
			if GroupID(replica.GroupId) != g.id || replica.MemberId != voter {
				continue
			}
			f.appendSalvagedTail(replica.Tail)
			f.verifier.RecordSalvagedReply(f.getStatus(), voter, replica.Reply)
		}
	}
}

// appendSalvagedTail makes the log a longer prefix of some leader's log, and acknowledges nothing, so Raft stays safe.
func (f *freshnessCheck) appendSalvagedTail(tail []*pb.RaftEntry) {
	g := f.group
	if entries := findExtension(tail, g.log.getLastID()); entries != nil && g.state.ShutdownToken == nil {
		g.appendWithoutLeader(entries)
	}
}
