package changelog

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"sync"

	"github.com/genswitch/genswitch/internal/base/pb"
)

// After its position, the mark's file has a slot for each group, with the last entry known to be committed. If the
// disk turns out to be old, and no voter has that entry, a second disk is old too, although a reboot has hidden that.

const (
	commitSlotsOffset = 64
	// A slot has a group ID, a recovery number, a term, an index and a checksum.
	commitSlotBytes = 4 + 3*8 + 4
)

// commitSlots is safe for concurrent use.
type commitSlots struct {
	mutex     sync.Mutex
	offsets   map[GroupID]int64
	endOffset int64
}

// readCommits must precede writeCommit. It skips damaged slots.
func (m *highWaterMark) readCommits() (map[GroupID]*pb.RaftCommittedEntry, error) {
	commits := map[GroupID]*pb.RaftCommittedEntry{}
	if m.file == nil {
		return commits, nil
	}
	info, err := m.file.Stat()
	if err != nil {
		return commits, err
	}
	data, err := io.ReadAll(io.NewSectionReader(m.file, commitSlotsOffset, max(info.Size()-commitSlotsOffset, 0)))
	m.slots.offsets, m.slots.endOffset = map[GroupID]int64{}, commitSlotsOffset
	for slot := range slices.Chunk(data, commitSlotBytes) {
		if groupID, commit := decodeCommitSlot(slot); commit != nil {
			commits[groupID], m.slots.offsets[groupID] = commit, m.slots.endOffset
		}
		m.slots.endOffset += commitSlotBytes
	}
	return commits, err
}

// decodeCommitSlot returns a nil entry if slot is damaged.
func decodeCommitSlot(slot []byte) (GroupID, *pb.RaftCommittedEntry) {
	if len(slot) != commitSlotBytes {
		return 0, nil
	}
	order := binary.LittleEndian
	groupID := GroupID(order.Uint32(slot))
	commit := &pb.RaftCommittedEntry{RecoveryNumber: order.Uint64(slot[4:]), Term: order.Uint64(slot[12:]), Index: order.Uint64(slot[20:])}
	if !slices.Equal(slot, encodeCommitSlot(groupID, commit)) {
		return 0, nil
	}
	return groupID, commit
}

func encodeCommitSlot(groupID GroupID, commit *pb.RaftCommittedEntry) []byte {
	slot := binary.LittleEndian.AppendUint32(make([]byte, 0, commitSlotBytes), uint32(groupID))
	for _, field := range []uint64{commit.RecoveryNumber, commit.Term, commit.Index} {
		slot = binary.LittleEndian.AppendUint64(slot, field)
	}
	return binary.LittleEndian.AppendUint32(slot, crc32.Checksum(slot, castagnoliTable))
}

func (m *highWaterMark) writeCommit(groupID GroupID, slot []byte) error {
	if m.file == nil {
		return nil
	}
	m.slots.mutex.Lock()
	offset, hasSlot := m.slots.offsets[groupID]
	if !hasSlot {
		offset = m.slots.endOffset
		m.slots.offsets[groupID], m.slots.endOffset = offset, offset+commitSlotBytes
	}
	m.slots.mutex.Unlock()
	_, err := m.file.WriteAt(slot, offset)
	return err
}

// markCommit follows each rise of the commit index, before the entries are applied.
func (f *freshnessCheck) markCommit() {
	g := f.group
	commit := &pb.RaftCommittedEntry{RecoveryNumber: g.state.Membership.GetRecovery().GetNumber(), Term: g.log.getTerm(g.state.CommitIndex), Index: g.state.CommitIndex}
	if err := g.host.mark.writeCommit(g.id, g.host.commits.setCommit(g.id, commit)); err != nil {
		g.host.reportFatalError(fmt.Errorf("write the commit index of group %d to the high-water mark: %w", g.id, err))
	}
}
