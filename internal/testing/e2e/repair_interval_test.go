package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
	"github.com/genswitch/genswitch/internal/cli/transfer"
)

// A copy that the source system also writes imports two mistaken writes of each document, and then their repair.
func TestImportedRepairRestoresOrReportsTheNewerWriteOfACopy(t *testing.T) {
	// A delete with an implausible version would keep the text.
	const stuckVersion = 900_000_000
	source := startParallelFixture(t, localcluster.Config{PartitionCount: 1})
	destination := startFixture(t, localcluster.Config{PartitionCount: 1})
	org, copied := source.newOrganization("acme"), destination.newOrganization("acme")
	var next string
	importFeed := func() transfer.ImportSummary {
		var changes []client.Operation
		var lines bytes.Buffer
		changes, next = followFeed(source, "", next)
		for _, change := range changes {
			require.NoError(t, json.NewEncoder(&lines).Encode(change))
		}
		path := filepath.Join(t.TempDir(), "feed.ndjson")
		options := transfer.ImportOptions{Concurrency: 1, CheckpointPath: path + ".checkpoint", RefusedPath: path + ".refused"}
		options.Format, options.Compression = transfer.ParseExtensions(path)
		summary, err := transfer.Import(destination.ctx, destination.api, []transfer.Input{{Reader: &lines}}, options)
		require.NoError(t, err)
		return summary
	}
	repairs := []client.Operation{copied.newPut("overwritten"), copied.newPut("deleted")}
	newer := []client.Operation{copied.newPut("overwritten"), copied.newPut("deleted")}
	newer[0].Body += " newest"
	copied.writeOperations(newer...)
	for _, version := range []int64{stuckVersion - 1, stuckVersion} {
		org.writeOperations(client.Operation{Op: client.OpPut, Org: org.name, ID: "overwritten", Version: version, Body: "mistake"},
			client.Operation{Op: client.OpDelete, Org: org.name, ID: "deleted", Version: stuckVersion})
		require.Zero(t, importFeed().RefusedCount)
	}
	sendRepair := func(minStuckVersion int64, write client.Operation) error {
		write.ACL = nil
		_, err := callUntilAnswered(source.ctx, func() (*client.WriteResult, error) {
			return source.api.RepairVersions(source.ctx, minStuckVersion, stuckVersion, write)
		})
		return err
	}
	require.ErrorContains(t, sendRepair(0, repairs[0]), "min_stuck_version 899999999")
	for _, repair := range repairs {
		require.NoError(t, sendRepair(stuckVersion-1, repair))
	}
	// The feed can repeat a change.
	refusals := importFeed().FirstRefusals
	require.NotEmpty(t, refusals)
	for _, refusal := range refusals {
		require.Regexp(t, "version "+strconv.FormatInt(newer[1].Version, 10)+" .* not in effect", refusal.Detail)
	}
	copied.requireMatchingIDs(destination.api, client.SearchRequest{Query: "newest"}, "overwritten")
	copied.requireMatchingIDs(destination.api, client.SearchRequest{Query: commonTerm}, "overwritten")
	copied.writeOperations(newer[1])
	copied.requireMatchingIDs(destination.api, client.SearchRequest{Query: commonTerm}, "deleted", "overwritten")
}

// The lines are those of release 0.1.0, which have no repair field.
func TestResetOfAMemberIsReportedUnlessItsValueFollows(t *testing.T) {
	f := startParallelFixture(t, localcluster.Config{PartitionCount: 1})
	var lines []client.Operation
	for index, version := range []int64{100, 1, 8} {
		lines = append(lines, client.Operation{
			Op: client.OpAddMember, Org: "acme", Group: "suspended", Principal: "user:ann", Version: version, Position: fmt.Sprintf("%016x%08x", index+1, 1),
		})
	}
	lines[1].Op = client.OpResetMember
	writeLines := func(lineCount int) []client.BulkItem {
		response, err := callUntilAnswered(f.ctx, func() (*client.BulkResponse, error) {
			response, err := f.api.WriteBulk(f.ctx, lines[:lineCount])
			for index := 0; err == nil && index < lineCount; index++ {
				err = response.Items[index].GetError()
			}
			return response, err
		})
		require.NoError(t, err)
		return response.Items
	}
	require.EqualValues(t, 1, writeLines(2)[1].LostVersion)
	require.Equal(t, client.ResultDuplicate, writeLines(1)[0].Result)
	items := writeLines(3)
	require.Equal(t, []int64{0, 0, 8}, []int64{items[1].LostVersion, items[2].LostVersion, items[2].Version})
}

func TestRetriedRepairLineHasLostVersion(t *testing.T) {
	f := startParallelFixture(t, localcluster.Config{PartitionCount: 1})
	lines := []client.Operation{
		{Op: client.OpPut, Org: "acme", ID: "d", Version: 5, Body: "redacted", Position: fmt.Sprintf("%016x%08x", 200, 1)},
		{Op: client.OpPut, Org: "acme", ID: "d", Version: 2, Body: "password", Position: fmt.Sprintf("%016x%08x", 100, 1)},
	}
	lines[1].Repair = &client.Repair{Count: 1, MaxVersion: 3, Intervals: []client.RepairInterval{{Count: 1, MinStuckVersion: 4, StuckVersion: 1000}}}
	var lostVersions []int64
	for _, line := range append(lines, lines[1]) {
		item, err := callUntilAnswered(f.ctx, func() (*client.BulkItem, error) {
			response, err := f.api.WriteBulk(f.ctx, []client.Operation{line})
			if err != nil {
				return nil, err
			}
			return &response.Items[0], response.Items[0].GetError()
		})
		require.NoError(t, err)
		lostVersions = append(lostVersions, item.LostVersion)
	}
	require.Equal(t, []int64{0, 5, 5}, lostVersions)
}
