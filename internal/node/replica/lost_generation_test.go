package replica

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/analysis"
)

// The configuration of restored disks has a LastGenerationId below the lost generation's ID.
func TestFilesOfGenerationFromLostHistoryAreDeleted(t *testing.T) {
	directory := t.TempDir()
	n := openSplitNode(t, directory)
	r := n.loadParent(100)
	lost, restored := r.state.Load().configuration.CloneVT(), r.state.Load().configuration.CloneVT()
	lost.Revision, lost.LastGenerationId, restored.Revision = 2, 2, 3
	lost.Generations = append(lost.Generations, &pb.Generation{Id: 2, Scheme: []byte(analysis.InitialSchemeJSON)})
	n.applyRecord(r, &pb.Record{Configuration: lost})
	require.Eventually(t, func() bool { return r.state.Load().generations[2].GetStatus().Built }, time.Minute, time.Millisecond)
	segmentDirectory := filepath.Join(directory, "segments", "1", "2")
	require.DirExists(t, segmentDirectory)

	n.applyRecord(r, &pb.Record{Configuration: restored})
	r.drops.Wait()
	require.NoDirExists(t, segmentDirectory)
}
