package node

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/control"
)

func TestMapIsStoredAsDeltaUntilMuchHasChanged(t *testing.T) {
	directory := &dataDirectory{filesystem: vfs.Default, root: t.TempDir(), logger: slog.New(slog.DiscardHandler)}
	deltaPath := filepath.Join(directory.root, mapDeltaFileName)
	requireStoredMap := func(expected *pb.ClusterMap) {
		t.Helper()
		if actual, err := directory.loadMap(); err != nil || !actual.EqualVT(expected) {
			t.Fatalf("the stored map has version %d (error %v), expected %d", actual.GetVersion(), err, expected.Version)
		}
	}
	current, err := control.BuildFirstMap([]*pb.NodeInfo{{Id: 1}}, control.Layout{PartitionCount: 100})
	require.NoError(t, err)
	var lastDelta []byte
	for _, step := range []struct {
		changedCount int
		isDelta      bool
	}{{0, false}, {1, true}, {2, true}, {50, false}} {
		current = current.CloneVT()
		current.Version++
		for _, partition := range current.Partitions[:step.changedCount] {
			partition.Placement.Version = current.Version
		}
		require.NoError(t, directory.saveMap(current))
		requireStoredMap(current)
		delta, err := os.ReadFile(deltaPath)
		if (err == nil) != step.isDelta {
			t.Fatalf("after a change of %d partitions, reading the delta returned %v", step.changedCount, err)
		} else if step.isDelta {
			lastDelta = delta
		}
	}
	// An outdated delta and a corrupt one are ignored.
	for _, content := range [][]byte{lastDelta, lastDelta[1:]} {
		require.NoError(t, os.WriteFile(deltaPath, content, 0o600))
		requireStoredMap(current)
	}
}
