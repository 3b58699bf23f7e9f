package replica

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/node/changelog"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

// readFiles returns the content of each file in directory that has extension, by path.
func readFiles(t *testing.T, directory, extension string) map[string][]byte {
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	contents := map[string][]byte{}
	for _, entry := range entries {
		if path := filepath.Join(directory, entry.Name()); filepath.Ext(path) == extension {
			contents[path], err = os.ReadFile(path)
			require.NoError(t, err)
		}
	}
	return contents
}

func (n splitNode) hasStoredText(t *testing.T, text string) bool {
	for _, content := range readFiles(t, filepath.Join(n.config.Directory, storeName, "texts"), ".text") {
		if bytes.Contains(content, []byte(text)) {
			return true
		}
	}
	return false
}

// redactAsDiscarded requires that the node is closed.
func (n splitNode) redactAsDiscarded(t *testing.T, erasedOrg string) error {
	redactor := n.NewRedactor()
	redactor.erasedOrgs = []string{erasedOrg}
	return redactor.RedactIdentity(t.Context(), n.config.Directory, changelog.DiscardedLog{FS: vfs.Default, Directory: t.TempDir()})
}

func TestDiscardedStoreLosesOnlyErasedTextsAndNoneIfItsTablesAreCorrupt(t *testing.T) {
	for _, isCorrupt := range []bool{false, true} {
		n := openSplitNode(t, t.TempDir())
		r := n.loadParent(1)
		n.applyRecord(r, &pb.Record{Operations: []*pb.Operation{
			storetest.NewPut("erased", "erased-marker", 1, "text", nil), storetest.NewPut("kept", "kept-marker", 1, "text", nil),
		}})
		require.NoError(t, r.Sync())
		require.NoError(t, n.Close())
		storePath := filepath.Join(n.config.Directory, storeName)
		for path, content := range readFiles(t, storePath, ".sst") {
			if isCorrupt {
				content[0] ^= 1
				require.NoError(t, os.WriteFile(path, content, 0o600))
			}
		}

		err := n.redactAsDiscarded(t, "erased")
		require.Equal(t, [2]bool{isCorrupt, isCorrupt}, [2]bool{err != nil, IsCorruption(err)}, "err=%v", err)
		require.True(t, n.hasStoredText(t, "kept-marker"))
		require.Equal(t, isCorrupt, n.hasStoredText(t, "erased-marker"))
	}
}

// The store's tables have neither the partition nor the text, so no erasure applies to them.
func TestDiscardedStoreLosesErasedTextOfAnUnflushedPartition(t *testing.T) {
	n := openSplitNode(t, t.TempDir())
	r := n.loadParent(1)
	n.applyRecord(r, &pb.Record{Operations: []*pb.Operation{storetest.NewPut("erased", "erased-marker", 1, "text", nil)}})
	require.NoError(t, n.Close())
	require.True(t, n.hasStoredText(t, "erased-marker"))

	require.NoError(t, n.redactAsDiscarded(t, "erased"))
	require.False(t, n.hasStoredText(t, "erased-marker"))
}
