package changelog

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"maps"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/base/statefile"
)

// The commit file is a copy of the mark's commit slots beside the log. After a reboot, it shows what damage to the end
// of the log has destroyed, and what an earlier mark knew. It never proves a disk, so it may be outdated or missing.

const (
	commitFileName = "commits"
	// maxCommitFileWritesPerTick bounds the cost of the file under load.
	maxCommitFileWritesPerTick = 10
)

// commitTable holds the last entry of each group that this node has seen committed. It is safe for concurrent use.
type commitTable struct {
	mutex   sync.Mutex
	byGroup map[GroupID]*pb.RaftCommittedEntry
	// slots is the content of the commit file, and offsets locates each group in it.
	slots   []byte
	offsets map[GroupID]int
	// changed holds a signal while the commit file is outdated.
	changed chan struct{}
}

func (t *commitTable) getCommit(groupID GroupID) *pb.RaftCommittedEntry {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.byGroup[groupID]
}

// setCommit returns the encoded slot.
func (t *commitTable) setCommit(groupID GroupID, commit *pb.RaftCommittedEntry) []byte {
	slot := encodeCommitSlot(groupID, commit)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.byGroup[groupID] = commit
	if offset, hasSlot := t.offsets[groupID]; hasSlot {
		copy(t.slots[offset:], slot)
	} else {
		t.offsets[groupID], t.slots = len(t.slots), append(t.slots, slot...)
	}
	select {
	case t.changed <- struct{}{}:
	default:
	}
	return slot
}

func (t *commitTable) copySlots() []byte {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Clone(t.slots)
}

// selectLaterCommit accepts nil values.
func selectLaterCommit(a, b *pb.RaftCommittedEntry) *pb.RaftCommittedEntry {
	if cmp.Or(cmp.Compare(a.GetRecoveryNumber(), b.GetRecoveryNumber()), cmp.Compare(a.GetTerm(), b.GetTerm()), cmp.Compare(a.GetIndex(), b.GetIndex())) < 0 {
		return b
	}
	return a
}

// mergeCommitFile adds the later entries of the commit file in directory to commits, also if it returns an error.
func mergeCommitFile(filesystem vfs.FS, directory string, commits map[GroupID]*pb.RaftCommittedEntry) error {
	file, err := filesystem.Open(filesystem.PathJoin(directory, commitFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	data, err := io.ReadAll(file)
	for slot := range slices.Chunk(data, commitSlotBytes) {
		if groupID, commit := decodeCommitSlot(slot); commit != nil {
			commits[groupID] = selectLaterCommit(commits[groupID], commit)
		}
	}
	return errors.Join(err, file.Close())
}

// startCommitFile loads the commit file, makes the entries of the mark durable in it, and keeps it current.
func (h *Host) startCommitFile() error {
	filesystem, directory := h.config.FS, h.config.Directory
	readErr := mergeCommitFile(filesystem, directory, h.commits.byGroup)
	for _, groupID := range slices.Sorted(maps.Keys(h.commits.byGroup)) {
		h.commits.setCommit(groupID, h.commits.byGroup[groupID])
	}
	file, err := filesystem.OpenReadWrite(filesystem.PathJoin(directory, commitFileName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	writeFile := func() error {
		_, err := file.WriteAt(h.commits.copySlots(), 0)
		return err
	}
	err = errors.Join(readErr, writeFile(), file.Sync(), statefile.SyncDirectory(filesystem, directory))
	// A failed write only leaves the file outdated. The write-ahead log reports a failing disk.
	h.goroutines.Go(func() {
		defer func() { _ = errors.Join(writeFile(), file.Close()) }()
		for ctxtime.TrySleep(h.context, h.timing.TickInterval/maxCommitFileWritesPerTick) {
			select {
			case <-h.commits.changed:
				_ = writeFile()
			case <-h.context.Done():
			}
		}
	})
	return err
}
