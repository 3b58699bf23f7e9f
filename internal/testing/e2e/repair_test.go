package e2e

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
	"github.com/genswitch/genswitch/internal/cli/transfer"
)

func TestRepairSurvivesRepeatedRestoresAndKeepsLaterRemovals(t *testing.T) {
	const stuckVersion = 1767225600000
	source := startParallelFixture(t, localcluster.Config{PartitionCount: 1})
	destination := startFixture(t, localcluster.Config{PartitionCount: 1})
	org := source.newOrganization("acme")
	for _, id := range []string{"revoked", "deleted", "revoked later", "deleted later", "edited later"} {
		stuck := org.newPut(id)
		stuck.Version, stuck.ACL.Version = stuckVersion, stuckVersion
		org.writeOperations(stuck)
	}
	exportBackup := func(after string) (path, position string) {
		path = filepath.Join(t.TempDir(), "backup.ndjson")
		summary, err := transfer.ExportFile(source.ctx, source.api, path, transfer.ExportOptions{After: after, Concurrency: 1})
		require.NoError(t, err)
		return path, summary.Position
	}
	full, position := exportBackup("")

	newPut := func(id string) client.Operation {
		put := org.newPut(id)
		put.ACL = nil
		return put
	}
	outdatedGrant := org.newOperation(client.OpSetACL, "revoked later")
	outdatedPut, outdatedEdit := newPut("deleted later"), newPut("edited later")
	outdatedGrant.Allow = []string{"everyone"}
	edit := newPut("edited later")
	org.writeOperations(org.newOperation(client.OpSetACL, "revoked later"), org.newDelete("deleted later"), edit)
	_, err := source.api.RepairRegister(source.ctx, stuckVersion, outdatedEdit)
	requireCode(t, err, client.CodeVersionConflict)
	for _, write := range []client.Operation{org.newRevocation("revoked"), org.newDelete("deleted"), outdatedGrant, outdatedPut, edit} {
		_, err := source.api.RepairRegister(source.ctx, stuckVersion, write)
		require.NoError(t, err)
	}
	increment, _ := exportBackup(position)
	for _, f := range []*fixture{source, destination} {
		for _, path := range []string{increment, full, increment, full} {
			restoreBackup(f, path)
		}
		org.fixture, org.documents[edit.ID] = f, edit
		org.requireMatchingIDs(f.api, client.SearchRequest{Query: commonTerm}, "edited later")
	}
}
