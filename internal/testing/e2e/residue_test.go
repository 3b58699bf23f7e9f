package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
	"github.com/genswitch/genswitch/internal/testing/testcluster"
)

// findFilesWith returns the files of all nodes that contain marker.
func (f *fixture) findFilesWith(marker string) (paths []string) {
	for _, node := range f.Nodes {
		require.NoError(f.t, filepath.WalkDir(node.DataDirectory, func(path string, entry fs.DirEntry, err error) error {
			var content []byte
			if err == nil && entry.Type().IsRegular() {
				content, err = os.ReadFile(path)
			}
			if bytes.Contains(content, []byte(marker)) {
				paths = append(paths, path)
			}
			if errors.Is(err, fs.ErrNotExist) {
				return nil
			}
			return err
		}))
	}
	return paths
}

// The erased organization is a small part of every file, the nodes are killed right after the erasure, and no write follows.
func TestErasedDataLeavesEveryFile(t *testing.T) {
	testcluster.MarkLongTest(t)
	const marker = "qconfidentialmarker"
	f := startParallelFixture(t, localcluster.Config{PartitionCount: 1})
	erased, kept := f.newOrganization("erased"), f.newOrganization("kept")
	kept.loadDocuments(600)
	// The second put of each document supersedes a text.
	erased.writeRange(0, 6, func(index int) client.Operation {
		put := erased.newPut(fmt.Sprint("id-", marker, index%3))
		put.Title, put.Attributes = "z"+marker, client.Attributes{"customer": marker}
		put.ACL.Deny = []string{"user:" + marker}
		return put
	})
	f.buildNewGeneration()
	// A split flushes the store.
	kept.splitInto(2)
	paths := f.findFilesWith(marker)
	for _, extension := range []string{".text", ".sst", ".seg", ".wal"} {
		if !slices.ContainsFunc(paths, func(path string) bool { return filepath.Ext(path) == extension }) {
			t.Fatalf("before the erasure, the marker is in no %s file: %q", extension, paths)
		}
	}
	_, err := callUntilAnswered(f.ctx, func() (*client.WriteResult, error) { return f.api.EraseOrg(f.ctx, erased.name) })
	require.NoError(t, err)
	f.killProcesses(f.Nodes[1:]...)
	f.restartProcesses(f.Nodes[1:]...)
	start := time.Now()
	f.waitUntilNoFileHas(marker)
	t.Logf("the files were clean %s after the restart", time.Since(start))
	f.killProcesses(f.Nodes...)
	f.restartProcesses(f.Nodes...)
	erased.requireErased()
	kept.requireActiveAnswers(oldGeneration)
}
