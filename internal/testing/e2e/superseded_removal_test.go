package e2e

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
	"github.com/genswitch/genswitch/internal/testing/testcluster"
)

const (
	supersededRemovalArchive = "testdata/superseded_removals.zip"
	repairsFileName          = "repairs.json"
	archivedStuckVersion     = 1767225600000
)

var supersededRemovalBinary = flag.String("superseded-removal-binary", "", "make TestWriteSupersededRemovalArchive write its archive with this binary of 0.1.0")

// The cluster has no record of those removals. Only the source system has, which the command reads after it has closed the register.
func TestRepairRevivesNothingThatAnEarlierReleaseSuperseded(t *testing.T) {
	testcluster.RunInParallel(t)
	directory := extractArchive(t, supersededRemovalArchive)
	var repairs []client.Operation
	encoded, err := os.ReadFile(filepath.Join(directory, repairsFileName))
	require.NoError(t, errors.Join(err, json.Unmarshal(encoded, &repairs)))
	require.Len(t, repairs, 2)
	f := startSingleNode(t, testcluster.GetBinary(t), directory)
	for index, outdated := range repairs {
		body, err := json.Marshal(map[string]any{"stuck_version": archivedStuckVersion, "min_stuck_version": archivedStuckVersion, "write": outdated})
		require.NoError(t, err)
		refused := f.sendRead(recordedRead{Method: http.MethodPost, Path: "/v1/orgs/" + archivedOrg + "/repair", Body: string(body)})
		require.Equal(t, http.StatusBadRequest, refused.Status)

		removal := fmt.Sprintf(`{"op": %q, "version": 9}`, []string{client.OpDelete, client.OpSetACL}[index])
		f.runRepair(0, archivedOrg, "--document", outdated.ID, "--stuck-version", fmt.Sprint(archivedStuckVersion), "--min-stuck-version", fmt.Sprint(archivedStuckVersion),
			"--", "/bin/sh", "-c", `echo "$0"`, removal)
		response, err := f.api.WriteBulk(f.ctx, []client.Operation{outdated})
		require.NoError(t, err)
		require.Equal(t, []any{client.ResultSuperseded, int64(9)}, []any{response.Items[0].Result, response.Items[0].Version})
	}
}

func TestWriteSupersededRemovalArchive(t *testing.T) {
	if *supersededRemovalBinary == "" {
		t.Skip("needs the flag -superseded-removal-binary")
	}
	directory, staging := testcluster.CreateDirectory(t), t.TempDir()
	f := startSingleNode(t, *supersededRemovalBinary, directory)
	org := f.newOrganization(archivedOrg)
	repairs := []client.Operation{
		{Op: client.OpPut, Org: org.name, ID: "deleted", Version: 8, Body: "ticket"},
		{Op: client.OpSetACL, Org: org.name, ID: "revoked", Version: 8, Allow: []string{"everyone"}},
	}
	for index, removalOp := range []string{client.OpDelete, client.OpSetACL} {
		stuck := repairs[index]
		stuck.Version = archivedStuckVersion
		org.writeOperations(stuck)
		require.NoError(t, org.sendOperations(client.Operation{Op: removalOp, Org: org.name, ID: stuck.ID, Version: 9}))
	}
	require.NoError(t, os.CopyFS(filepath.Join(staging, localcluster.CredentialsDirectoryName), os.DirFS(filepath.Join(directory, localcluster.CredentialsDirectoryName))))
	f.writeArchive(supersededRemovalArchive, staging, repairsFileName, repairs)
}
