package control

import (
	"bytes"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/changelog"
)

func openTestStateMachine(t *testing.T, filesystem vfs.FS) *StateMachine {
	machine, err := OpenStateMachine(filesystem, "/control", func(*pb.ClusterMap) error { return nil })
	require.NoError(t, err)
	return machine
}

func TestStateSurvivesSyncAndSnapshot(t *testing.T) {
	source, target := vfs.NewCrashableMem(), vfs.NewCrashableMem()
	machine := openTestStateMachine(t, source)
	entries := []changelog.Entry{{Index: 1}}
	for i, expectedVersion := range []uint64{0, 0, 1} {
		data, err := (&pb.ControlCommand{ExpectedVersion: expectedVersion, Map: &pb.ClusterMap{Version: uint64(i + 1)}}).MarshalVT()
		require.NoError(t, err)
		entries = append(entries, changelog.Entry{Index: uint64(i + 2), Data: data})
	}
	if results, err := machine.Apply(entries); err != nil || !slices.Equal(results, []any{false, true, false, true}) {
		t.Fatalf("results are %v, error is %v", results, err)
	}
	require.NoError(t, machine.Sync())
	snapshot, err := machine.CreateSnapshot()
	require.NoError(t, err)
	var stream bytes.Buffer
	_, err = snapshot.WriteTo(&stream)
	require.NoError(t, err)
	require.NoError(t, openTestStateMachine(t, target).Restore(4, &stream))
	for _, filesystem := range []*vfs.MemFS{source, target} {
		if reopened := openTestStateMachine(t, filesystem.CrashClone(vfs.CrashCloneCfg{})); reopened.GetAppliedIndex() != 4 || reopened.getMap().GetVersion() != 3 {
			t.Fatalf("state is %v, expected index 4 and version 3", reopened.state.Load())
		}
	}
	require.NoError(t, machine.Destroy())
	if index := openTestStateMachine(t, source).GetAppliedIndex(); index != 0 {
		t.Fatalf("applied index is %d after Destroy", index)
	}
}
