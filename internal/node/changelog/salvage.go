package changelog

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/changelog/wal"
)

// A proof asks each voter only where its log ends, which a corrupt disk usually still shows. The node's
// next identity answers probes for the former one with that, so the other voters need not wait for it
// after a reboot. It can supply no entries, so its answer counts only if a running voter's log is as long.

// SalvageLog returns an upper bound of each group's log, for an identity that never runs again.
func SalvageLog(filesystem vfs.FS, directory, markDirectory string, nodeID NodeID) (_ *pb.RaftSalvagedLog, err error) {
	log, bounds := newReplayedLog(), map[GroupID]*pb.RaftStateReply{}
	followsSkippedRecord := false
	end, err := wal.Salvage(filesystem, directory, func(location wal.Location, payload []byte) error {
		defer func() { followsSkippedRecord = false }()
		if err := log.replayRecord(location, payload); err != nil || payload[0] == incarnationRecordKind {
			return err
		}
		// An append's entries are followed by a state, so either shows its end if the other is damaged.
		groupID := decodeGroupID(payload)
		if entry, err := decodeEntryRecord(payload); err != nil {
			state := log.replicas[groupID].state
			// A vote raises state.Term without an entry. A skipped record may have been an entry of that term.
			lastTerm := state.Term
			if previous := bounds[groupID]; previous != nil && !followsSkippedRecord {
				lastTerm = max(previous.LastTerm, state.TruncatedTerm)
			}
			if delete(bounds, groupID); state.Lifecycle == pb.RaftReplicaState_LIFECYCLE_ACTIVE && state.Membership != nil && !state.Stale {
				bounds[groupID] = &pb.RaftStateReply{Term: state.Term, LastTerm: lastTerm, LastIndex: state.LastIndex}
			}
		} else if bound := bounds[groupID]; bound != nil {
			bound.LastTerm, bound.LastIndex = max(bound.LastTerm, entry.GetTerm()), max(bound.LastIndex, entry.GetIndex())
		}
		return nil
	}, func() { followsSkippedRecord = true }, func() { clear(bounds) })
	if err != nil {
		return nil, err
	}
	var mark highWaterMark
	if err := mark.openFile(markDirectory, nodeID); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, mark.closeFile()) }()
	age, _ := mark.classifyDisk(nodeID, log, func(marked wal.Position) bool {
		return marked.Segment == end.Segment && uint32(marked.Salt) == uint32(end.Salt) && marked.Length <= end.Length
	})
	if age == diskStale {
		return nil, fmt.Errorf("the log in %s is known to be old", directory)
	}
	commits, err := mark.readCommits()
	if err := errors.Join(err, mergeCommitFile(filesystem, directory, commits)); err != nil {
		return nil, err
	}
	salvaged := &pb.RaftSalvagedLog{Owner: &pb.RaftIncarnation{NodeId: uint64(nodeID), Value: uint64(log.ownIncarnation)}}
	for groupID, bound := range bounds {
		bound.MarkedCommit = selectLaterCommit(commits[groupID], log.replicas[groupID].state.MarkedCommit)
		member := log.replicas[groupID].state.MemberId
		salvaged.Replicas = append(salvaged.Replicas, &pb.RaftSalvagedReplica{GroupId: uint32(groupID), MemberId: member, Reply: bound})
	}
	return salvaged, nil
}

// acceptSalvagedReplies answers for the awaited voters whose salvaged logs hold nothing that the others lack.
func (g *Group) acceptSalvagedReplies() {
	for _, voter := range g.findAwaitedVoters() {
		nodeID := memberID(voter).GetNodeID()
		stored, _ := g.host.reachability.salvagedLogs.Load(nodeID)
		salvaged, isPresent := stored.(*pb.RaftSalvagedLog)
		if !isPresent || g.host.incarnations.isFenced(salvaged.Owner) {
			g.host.startProbing(nodeID)
			continue
		}
		for _, replica := range salvaged.Replicas {
			if GroupID(replica.GroupId) != g.id || replica.MemberId != voter {
				continue
			}
			last := entryID{Term: replica.Reply.GetLastTerm(), Index: replica.Reply.GetLastIndex()}
			if !g.log.getLastID().IsBefore(last) || !g.proof.findGreatestLog(g.state.Membership.Voters).IsBefore(last) {
				g.proof.replies[memberID(voter)] = replica.Reply
			}
		}
	}
}
