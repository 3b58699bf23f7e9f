package e2e

import (
	"encoding/json"
	"errors"
	"flag"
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

func TestRepairAppliesTheRemovalsThatAnEarlierReleaseSuperseded(t *testing.T) {
	testcluster.RunInParallel(t)
	directory := extractArchive(t, supersededRemovalArchive)
	var repairs []client.Operation
	encoded, err := os.ReadFile(filepath.Join(directory, repairsFileName))
	require.NoError(t, errors.Join(err, json.Unmarshal(encoded, &repairs)))
	require.Len(t, repairs, 2)
	f := startSingleNode(t, testcluster.GetBinary(t), directory)
	for _, repair := range repairs {
		// If the search of the log times out, the repair is refused and changes nothing.
		var result *client.WriteResult
		waitUntil(t, "the repair succeeds", func() (err error) {
			result, err = f.api.RepairRegister(f.ctx, archivedStuckVersion, repair)
			return err
		})
		require.Equal(t, client.ResultSuperseded, result.Result)
		require.Equal(t, repair.Version+1, result.Version)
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
