package replica

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

func TestFlushForRestartWritesSegmentsAndTables(t *testing.T) {
	n := openSplitNode(t, t.TempDir())
	r := n.loadParent(20)
	n.countIndexedDocuments(r)
	n.FlushForRestart(t.Context())
	listFiles := func() (paths [2][]string) {
		for i, pattern := range []string{storeName + "/*.sst", segmentsName + "/*/*/*.seg"} {
			var err error
			paths[i], err = filepath.Glob(filepath.Join(n.config.Directory, pattern))
			require.NoError(t, err)
		}
		return paths
	}
	previousPaths := listFiles()
	n.applyRecord(r, &pb.Record{Operations: []*pb.Operation{storetest.NewPut(splitOrg, "new", 1, "ticket", nil)}})
	n.countIndexedDocuments(r)
	n.FlushForRestart(t.Context())
	for i, paths := range listFiles() {
		require.NotSubset(t, previousPaths[i], paths)
	}
}
