package changelog

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/genswitch/genswitch/internal/base/statefile"
	"github.com/genswitch/genswitch/internal/node/changelog/raftgroup"
)

// testMachine is a list of values: each entry appends its first 8 bytes, and its result is the new
// length. It is durable only after Sync, and its Restore is not atomic.
type testMachine struct {
	filesystem vfs.FS
	path       string
	// applyGate blocks Apply while a test holds it.
	applyGate sync.Mutex
	// digestOffset is added to the last value to form the digest.
	digestOffset atomic.Uint64
	isDiverged   atomic.Bool
	wasDiverged  atomic.Bool
	// redactedIndex also changes the digest.
	redactedIndex atomic.Uint64
	// isDamaged makes CreateSnapshot fail.
	isDamaged atomic.Bool
	// isInterrupting makes each new snapshot end its transfer.
	isInterrupting atomic.Bool
	// onRestore is called by Restore, once the state no longer counts as redacted.
	onRestore atomic.Pointer[func()]

	mutex        sync.Mutex
	appliedIndex uint64
	values       []uint64
	restoreCount int
	isSplitTaken bool
}

func openTestMachine(filesystem vfs.FS, groupID GroupID) (*testMachine, error) {
	m := &testMachine{filesystem: filesystem, path: fmt.Sprintf("/group-%d", groupID)}
	file, err := filesystem.Open(m.path)
	if errors.Is(err, fs.ErrNotExist) {
		return m, nil
	} else if err != nil {
		return nil, err
	}
	values, err := readValues(file)
	if err == nil {
		m.appliedIndex, m.values = values[0], values[1:]
	}
	return m, errors.Join(err, file.Close())
}

func readValues(r io.Reader) ([]uint64, error) {
	data, err := io.ReadAll(r)
	values := make([]uint64, len(data)/8)
	if err == nil {
		_, err = binary.Decode(data, binary.LittleEndian, values)
	}
	return values, err
}

func (m *testMachine) getValues() []uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Clip(m.values)
}

func (m *testMachine) getRestoreCount() int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.restoreCount
}

func (m *testMachine) GetAppliedIndex() uint64 { return m.appliedIndex }

func (m *testMachine) Apply(entries []Entry) ([]any, error) {
	m.applyGate.Lock()
	defer m.applyGate.Unlock()
	results, err := m.appendValues(entries)
	if err == nil && slices.ContainsFunc(entries, isSplitEntry) {
		err = m.Sync()
	}
	return results, err
}

func (m *testMachine) appendValues(entries []Entry) ([]any, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	results := make([]any, len(entries))
	for i, entry := range entries {
		if entry.Index != max(m.appliedIndex, raftgroup.BootstrapIndex)+1 {
			return nil, fmt.Errorf("entry %d follows entry %d", entry.Index, m.appliedIndex)
		}
		if m.appliedIndex = entry.Index; isSplitEntry(entry) {
			if err := m.applySplit(entry); err != nil {
				return nil, err
			}
		} else if len(entry.Data) > 0 {
			m.values = append(m.values, binary.LittleEndian.Uint64(entry.Data))
		}
		results[i], entries[i].Digest = len(m.values), m.computeDigest()
	}
	return results, nil
}

func (m *testMachine) computeDigest() uint64 {
	if len(m.values) == 0 {
		return 0
	}
	return m.values[len(m.values)-1] + m.digestOffset.Load() + m.redactedIndex.Load()
}

func (m *testMachine) GetDigest() (uint64, bool) { return m.computeDigest(), false }

func (m *testMachine) SetDiverged(isDiverged bool) {
	m.isDiverged.Store(isDiverged)
	m.wasDiverged.CompareAndSwap(false, isDiverged)
}

func (m *testMachine) Sync() error {
	m.mutex.Lock()
	state := testSnapshot(append([]uint64{m.appliedIndex}, m.values...))
	m.mutex.Unlock()
	file, err := m.filesystem.Create(m.path+".tmp", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = state.WriteTo(file)
	return errors.Join(err, file.Sync(), file.Close(), m.filesystem.Rename(m.path+".tmp", m.path), statefile.SyncDirectory(m.filesystem, "/"))
}

func (m *testMachine) CreateSnapshot() (Snapshot, error) {
	if m.isDamaged.Load() {
		return nil, ErrCorrupt
	}
	if m.isInterrupting.Load() {
		return interruptedSnapshot{m.getValues()}, nil
	}
	return testSnapshot(m.getValues()), nil
}

type interruptedSnapshot struct{ testSnapshot }

func (interruptedSnapshot) WatchInterruption(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, 0)
}

func (m *testMachine) replaceState(index uint64, values []uint64) error {
	m.mutex.Lock()
	m.appliedIndex, m.values = index, values
	m.mutex.Unlock()
	return m.Sync()
}

func (m *testMachine) Restore(index uint64, r io.Reader) error {
	m.mutex.Lock()
	m.restoreCount, m.isSplitTaken = m.restoreCount+1, false
	m.mutex.Unlock()
	m.redactedIndex.Store(0)
	if onRestore := m.onRestore.Load(); onRestore != nil {
		(*onRestore)()
	}
	values, err := readValues(r)
	return errors.Join(err, m.replaceState(index, values[:len(values)/2]), m.replaceState(index, values))
}

func (m *testMachine) Destroy() error { return m.replaceState(0, nil) }

type testSnapshot []uint64

func (s testSnapshot) WriteTo(w io.Writer) (int64, error) {
	return int64(8 * len(s)), binary.Write(w, binary.LittleEndian, []uint64(s))
}

func (s testSnapshot) Close() error { return nil }
