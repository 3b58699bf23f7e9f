package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/cli/localcluster"
)

const nextReleaseDirectory = "testdata/next_release/"

var methodDeclaration = regexp.MustCompile(`(?m)^func \([^)]+\) \w+\(`)

// buildNextRelease builds this source tree with the files of nextReleaseDirectory, which add a cluster version with another record format and other calls.
// A method in those files replaces the one with its name, which it can call with the suffix OfThisRelease.
func buildNextRelease(t *testing.T) (binaryPath string) {
	root, err := localcluster.FindSourceRoot(t.Context())
	require.NoError(t, err)
	additions, err := filepath.Glob(nextReleaseDirectory + "internal/*/*/*.go")
	require.NoError(t, err)
	directory, overlay := t.TempDir(), map[string]string{}
	replaceFile := func(path string, content []byte) {
		overlay[path] = filepath.Join(directory, fmt.Sprint(len(overlay)))
		require.NoError(t, os.WriteFile(overlay[path], content, 0o600))
	}
	for _, addition := range additions {
		added, addedPath := []byte(readBackupFile(t, addition)), filepath.Join(root, strings.TrimPrefix(addition, nextReleaseDirectory))
		replaceFile(addedPath, added)
		paths, err := filepath.Glob(filepath.Join(filepath.Dir(addedPath), "*.go"))
		require.NoError(t, err)
		for _, path := range paths {
			original := []byte(readBackupFile(t, path))
			renamed := original
			for _, declaration := range methodDeclaration.FindAll(added, -1) {
				renamed = bytes.ReplaceAll(renamed, declaration, slices.Concat(declaration[:len(declaration)-1], []byte("OfThisRelease(")))
			}
			if len(renamed) != len(original) {
				replaceFile(path, renamed)
			}
		}
	}
	encoded, err := json.Marshal(map[string]any{"Replace": overlay})
	require.NoError(t, err)
	binaryPath = filepath.Join(directory, "genswitch")
	require.NoError(t, localcluster.BuildFaultBinary(t.Context(), root, binaryPath, "-overlay", writeBackupFile(t, "overlay.json", string(encoded))))
	return binaryPath
}
