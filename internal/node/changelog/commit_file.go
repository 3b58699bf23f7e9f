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

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/base/statefile"
)

// The commit file is a copy of the mark's commit slots beside the log. After a reboot, it shows what damage to the end
// of the log has destroyed, and what an earlier mark knew. It never proves a disk, so it may be outdated or missing.

const commitFileName = "commits"

// commitTable holds the last entry of each group that this node has seen committed. It is safe for concurrent use.
type commitTable struct {
	mutex   sync.Mutex
	byGroup map[GroupID]*pb.RaftCommittedEntry
	// slots is the content of the commit file, and offsets locates each group in it.
	slots   []byte
	offsets map[GroupID]int
	// file is nil before startCommitFile, and after closeFile. isWriting gives one goroutine the right to write it.
	file                  vfs.File
	isOutdated, isWriting bool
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
	t.isOutdated = true
	return slot
}

// updateFile follows each apply, on its goroutine, since a short timer would wake a further thread. A periodic call covers a stalled apply.
// A failed write only leaves the file outdated. The write-ahead log reports a failing disk.
func (t *commitTable) updateFile() { _ = t.writeFile() }

func (t *commitTable) writeFile() (err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for t.isOutdated && !t.isWriting && t.file != nil {
		slots := slices.Clone(t.slots)
		t.isOutdated, t.isWriting = false, true
		t.mutex.Unlock()
		_, err = t.file.WriteAt(slots, 0)
		t.mutex.Lock()
		t.isWriting = false
	}
	return err
}

// closeFile must follow the end of all goroutines that call updateFile.
func (t *commitTable) closeFile() {
	if t.file != nil {
		_ = errors.Join(t.writeFile(), t.file.Close())
		t.file = nil
	}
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

// startCommitFile loads the commit file, and makes the entries of the mark durable in it.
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
	h.commits.file = file
	return errors.Join(readErr, h.commits.writeFile(), file.Sync(), statefile.SyncDirectory(filesystem, directory))
}
