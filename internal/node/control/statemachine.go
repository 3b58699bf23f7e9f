// Package control manages generations, the route and the placement of replicas.
//
// The control group replicates one value, the cluster map, and its only command is a
// compare-and-swap, logged as a delta. Every rule runs on the group's leader, as a function from one map to the next.
// The leader also runs the controller, which carries the committed configuration to the partitions
// and decides when a generation is ready. The controller keeps nothing durable outside the map, so
// a new leader simply starts it again.
package control

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/base/statefile"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
	"github.com/genswitch/genswitch/internal/node/changelog"
)

const stateMagic statefile.Magic = "GSCS"

// StateMachine is a replica of the control group's state. It implements changelog.StateMachine.
type StateMachine struct {
	filesystem vfs.FS
	path       string
	publish    func(*pb.ClusterMap) error

	// state is immutable once stored.
	state atomic.Pointer[pb.ControlState]
	// fileMutex serializes changes to the file.
	fileMutex sync.Mutex
}

// OpenStateMachine loads the state file at path, if there is one. It calls publish with every
// committed map, before Apply returns.
func OpenStateMachine(filesystem vfs.FS, path string, publish func(*pb.ClusterMap) error) (*StateMachine, error) {
	machine := &StateMachine{filesystem: filesystem, path: path, publish: publish}
	state := &pb.ControlState{}
	if err := statefile.Read(filesystem, path, stateMagic, state); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return machine, machine.setState(state)
}

func (m *StateMachine) setState(state *pb.ControlState) error {
	if previous := m.state.Swap(state); state.Map == nil || state.Map == previous.GetMap() {
		return nil
	}
	return m.publish(state.Map)
}

// getMap returns the last applied map, or nil before the first.
func (m *StateMachine) getMap() *pb.ClusterMap { return m.state.Load().Map }

// GetAppliedIndex returns the index of the last applied entry.
func (m *StateMachine) GetAppliedIndex() uint64 { return m.state.Load().AppliedIndex }

// Apply returns true for each command whose expected version matched.
func (m *StateMachine) Apply(entries []changelog.Entry) ([]any, error) {
	state := &pb.ControlState{AppliedIndex: m.GetAppliedIndex(), Map: m.getMap()}
	results := make([]any, len(entries))
	for i, entry := range entries {
		var command pb.ControlCommand
		if err := command.UnmarshalVT(entry.Data); err != nil {
			return nil, fmt.Errorf("decode control entry %d: %w", entry.Index, err)
		}
		swapped := (command.Map != nil || command.Delta != nil) && command.ExpectedVersion == state.Map.GetVersion()
		if swapped && command.Delta != nil {
			var err error
			if command.Map, err = clustermap.ApplyDelta(state.Map, command.Delta); err != nil {
				return nil, fmt.Errorf("apply control entry %d: %w", entry.Index, err)
			}
		}
		if swapped {
			state.Map = command.Map
		}
		state.AppliedIndex, results[i] = entry.Index, swapped
	}
	return results, m.setState(state)
}

// Sync writes the state file.
func (m *StateMachine) Sync() error {
	m.fileMutex.Lock()
	defer m.fileMutex.Unlock()
	return statefile.Write(m.filesystem, m.path, stateMagic, m.state.Load())
}

type snapshot struct{ *bytes.Reader }

func (snapshot) Close() error { return nil }

// CreateSnapshot returns the state in the format of the file.
func (m *StateMachine) CreateSnapshot() (changelog.Snapshot, error) {
	content, err := statefile.Encode(stateMagic, m.state.Load())
	return snapshot{bytes.NewReader(content)}, err
}

// Restore replaces the state with a snapshot.
func (m *StateMachine) Restore(index uint64, reader io.Reader) error {
	state := &pb.ControlState{}
	if err := statefile.Decode(reader, stateMagic, state); err != nil {
		return fmt.Errorf("decode the control snapshot at index %d: %w", index, err)
	}
	state.AppliedIndex = index
	if err := m.setState(state); err != nil {
		return err
	}
	return m.Sync()
}

// Destroy resets the state to that of a new replica.
func (m *StateMachine) Destroy() error {
	m.state.Store(&pb.ControlState{})
	return m.Sync()
}
