package changelog

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/changelog/divergence"
	"github.com/genswitch/genswitch/internal/node/changelog/raftgroup"
	"github.com/genswitch/genswitch/internal/node/changelog/wal"
)

// entryOverheadBytes is added to the size of every entry, so that byte limits also bound counts.
const entryOverheadBytes = 128

// logSlot is the in-memory index entry of one Raft entry. At least one of entry and location is set.
type logSlot struct {
	term uint64
	// endOffset is the sum of the sizes of all entries up to this one, from an arbitrary origin.
	endOffset          int64
	size               uint32
	isMembershipChange bool
	location           wal.Location
	entry              *raftpb.Entry
}

func newLogSlot(entry *raftpb.Entry) logSlot {
	return logSlot{
		term:               entry.GetTerm(),
		size:               uint32(len(entry.GetData()) + entryOverheadBytes),
		isMembershipChange: entry.GetType() == raftpb.EntryConfChangeV2,
		entry:              entry,
	}
}

func (s *logSlot) loadEntry(log *wal.Log) (*raftpb.Entry, error) {
	if s.entry != nil {
		return s.entry, nil
	}
	payload, err := log.ReadRecord(s.location)
	if err != nil {
		return nil, err
	}
	return decodeEntryRecord(payload)
}

// logFailure is the panic value that carries a read error through Raft, which has no way to return
// one. Group.update recovers it.
type logFailure struct{ err error }

// groupLog is the Raft log of one group, and implements raft.Storage. It includes entries whose write
// is in progress: Raft tracks which ones are durable. Group.mutex protects it.
type groupLog struct {
	wal *wal.Log
	// state is shared with the group. Only groupLog changes its truncated and last indexes.
	state *pb.RaftReplicaState
	// slots holds the entries in (state.TruncatedIndex, state.LastIndex].
	slots []logSlot
	// lastMembershipIndex is at or after the last membership change in slots.
	lastMembershipIndex uint64
}

func (l *groupLog) containsIndex(index uint64) bool {
	return index > l.state.TruncatedIndex && index <= l.state.LastIndex
}

func (l *groupLog) getSlot(index uint64) *logSlot { return &l.slots[index-l.state.TruncatedIndex-1] }

// getTerm returns 0 for an index outside [state.TruncatedIndex, state.LastIndex].
func (l *groupLog) getTerm(index uint64) uint64 {
	term, _ := l.Term(index)
	return term
}

func (l *groupLog) getLastID() entryID {
	return entryID{Term: l.getTerm(l.state.LastIndex), Index: l.state.LastIndex}
}

func (l *groupLog) getCommitID() entryID {
	return entryID{Term: l.getTerm(l.state.CommitIndex), Index: l.state.CommitIndex}
}

// recordTermJumps adds those of the committed entries after afterIndex to the membership.
func (l *groupLog) recordTermJumps(afterIndex uint64) {
	commitTerm := l.getTerm(l.state.CommitIndex)
	for index := max(afterIndex, l.state.TruncatedIndex); index < l.state.CommitIndex && commitTerm-l.getTerm(index) >= divergence.MinTermJump; index++ {
		if previousTerm, term := l.getTerm(index), l.getTerm(index+1); term-previousTerm >= divergence.MinTermJump {
			jump := &pb.RaftTermJump{Index: index + 1, Term: term, PreviousTerm: previousTerm}
			l.state.Membership = l.state.Membership.CloneVT()
			l.state.Membership.TermJumps = raftgroup.MergeTermJumps(l.state.Membership.TermJumps, []*pb.RaftTermJump{jump})
		}
	}
}

// countBytes returns the size of the retained entries in (afterIndex, throughIndex].
func (l *groupLog) countBytes(afterIndex, throughIndex uint64) int64 {
	afterIndex, throughIndex = max(afterIndex, l.state.TruncatedIndex), min(throughIndex, l.state.LastIndex)
	if afterIndex >= throughIndex {
		return 0
	}
	first := l.getSlot(afterIndex + 1)
	return l.getSlot(throughIndex).endOffset - first.endOffset + int64(first.size)
}

// putSlot stores slot at index and discards all later entries.
func (l *groupLog) putSlot(index uint64, slot logSlot) {
	l.slots = slices.Delete(l.slots, int(index-l.state.TruncatedIndex-1), len(l.slots))
	slot.endOffset = int64(slot.size)
	if len(l.slots) > 0 {
		slot.endOffset += l.slots[len(l.slots)-1].endOffset
	}
	if slot.isMembershipChange {
		l.lastMembershipIndex = index
	}
	l.slots, l.state.LastIndex = append(l.slots, slot), index
}

// setLocation records where entry was written, unless it has been replaced since.
func (l *groupLog) setLocation(entry *raftpb.Entry, location wal.Location, shouldEvict bool) {
	if index := entry.GetIndex(); l.containsIndex(index) && l.getTerm(index) == entry.GetTerm() {
		l.getSlot(index).location = location
		if shouldEvict {
			l.evictEntry(index)
		}
	}
}

// evictEntry drops the in-memory copy of an entry that can be read from disk.
func (l *groupLog) evictEntry(index uint64) {
	if l.containsIndex(index) && l.getSlot(index).location != (wal.Location{}) {
		l.getSlot(index).entry = nil
	}
}

// truncatePrefix discards the entries up to index, if there are any.
func (l *groupLog) truncatePrefix(index uint64) {
	if l.containsIndex(index) {
		term := l.getTerm(index)
		l.slots = slices.Clone(l.slots[index-l.state.TruncatedIndex:])
		l.state.TruncatedIndex, l.state.TruncatedTerm = index, term
	}
}

// resetToSnapshot discards all entries, and continues after last.
func (l *groupLog) resetToSnapshot(last entryID) {
	l.slots = nil
	l.state.TruncatedIndex, l.state.TruncatedTerm, l.state.LastIndex = last.Index, last.Term, last.Index
}

// readEntry panics with a logFailure if the entry cannot be read.
func (l *groupLog) readEntry(index uint64) *raftpb.Entry {
	entry, err := l.getSlot(index).loadEntry(l.wal)
	if err != nil {
		panic(logFailure{fmt.Errorf("read entry %d: %w", index, err)})
	}
	return entry
}

// readMemberships returns the memberships that the entries in (afterIndex, throughIndex] establish.
func (l *groupLog) readMemberships(afterIndex, throughIndex uint64) (memberships []*pb.RaftMembership) {
	throughIndex = min(throughIndex, l.lastMembershipIndex, l.state.LastIndex)
	for index := max(afterIndex, l.state.TruncatedIndex) + 1; index <= throughIndex; index++ {
		if l.getSlot(index).isMembershipChange {
			memberships = append(memberships, decodeMembershipChange(l.readEntry(index)))
		}
	}
	return memberships
}

func (l *groupLog) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	hardState := &raftpb.HardState{Term: new(l.state.Term), Vote: new(l.state.Vote), Commit: new(l.state.CommitIndex)}
	return hardState, raftgroup.ConvertToConfState(l.state.Membership), nil
}

func (l *groupLog) Entries(firstIndex, endIndex, maxSize uint64) (entries []*raftpb.Entry, _ error) {
	if firstIndex <= l.state.TruncatedIndex {
		return nil, raft.ErrCompacted
	}
	if endIndex > l.state.LastIndex+1 {
		return nil, raft.ErrUnavailable
	}
	for index := firstIndex; index < endIndex; index++ {
		if index > firstIndex && uint64(l.countBytes(firstIndex-1, index)) > maxSize {
			break
		}
		entries = append(entries, l.readEntry(index))
	}
	return entries, nil
}

func (l *groupLog) Term(index uint64) (uint64, error) {
	switch {
	case index < l.state.TruncatedIndex:
		return 0, raft.ErrCompacted
	case index == l.state.TruncatedIndex:
		return l.state.TruncatedTerm, nil
	case index > l.state.LastIndex:
		return 0, raft.ErrUnavailable
	}
	return l.getSlot(index).term, nil
}

func (l *groupLog) LastIndex() (uint64, error) { return l.state.LastIndex, nil }

func (l *groupLog) FirstIndex() (uint64, error) { return l.state.TruncatedIndex + 1, nil }

// Snapshot returns a placeholder. The snapshot that is sent is taken later, at a higher index, which
// Raft permits.
func (l *groupLog) Snapshot() (*raftpb.Snapshot, error) {
	return newRaftSnapshot(entryID{Term: l.state.TruncatedTerm, Index: l.state.TruncatedIndex}, l.state.Membership), nil
}

func newRaftSnapshot(last entryID, membership *pb.RaftMembership) *raftpb.Snapshot {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
		Index: new(last.Index), Term: new(last.Term), ConfState: raftgroup.ConvertToConfState(membership),
	}}
}
