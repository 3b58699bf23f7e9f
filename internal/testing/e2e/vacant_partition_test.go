package e2e

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
)

func (f *fixture) waitForExactPartitionCount(expected int) {
	f.waitForCluster("the vacant partitions are removed", func(cluster *client.Cluster) bool { return len(cluster.Partitions) == expected })
}

func TestPartitionsInsideErasedOrgAreRemoved(t *testing.T) {
	source := startParallelFixture(t, localcluster.Config{PartitionCount: 1})
	destination := startFixture(t, localcluster.Config{PartitionCount: 1})
	erased, kept, erasedCopy := source.newOrganization("erased"), source.newOrganization("kept"), destination.newOrganization("erased")
	erasedCopy.splitInto(6)
	erasedCopy.eraseOrg()
	erased.loadDocuments(60)
	kept.loadDocuments(60)
	erased.splitInto(6)
	fullBackup := source.exportBackup("")
	erased.eraseOrg()
	controlLeader := orderControlLeaderFirst(source)[0]
	source.killProcesses(controlLeader)
	source.restartProcesses(controlLeader)
	source.waitForExactPartitionCount(2)
	source.killProcesses(source.Nodes...)
	source.restartProcesses(source.Nodes...)
	source.waitUntilHealthy()

	erased.requireErased()
	erased.eraseOrg()
	var lines []client.Operation
	for index := range 12 {
		_, err := callUntilAnswered(source.ctx, func() (*client.ACL, error) { return source.api.GetACL(source.ctx, erased.name, formatID(index)) })
		requireCode(t, err, client.CodeNotFound)
		lines = append(lines, erased.newPut(formatID(index)), erased.newMembership(client.OpAddMember, "staff", "user:late"), kept.newPut(formatID(index)))
	}
	response, err := source.api.WriteBulk(source.ctx, lines)
	require.NoError(t, err)
	for index, line := range lines {
		if line.Org == erased.name {
			require.Equal(t, http.StatusGone, response.Items[index].Status, "line %d", index)
		} else {
			require.Equal(t, http.StatusOK, response.Items[index].Status, "line %d", index)
			kept.recordOperations(line)
		}
	}
	changes, _ := followFeed(source, "", "")
	require.Equal(t, kept.name, changes[len(changes)-1].Org)
	source.buildNewGeneration()
	source.cutOver()
	kept.requireActiveAnswers(newGeneration)

	// The increment's parent has markers in removed partitions, and the full backup has lines for the destination's gap.
	destination.waitForExactPartitionCount(2)
	restoreBackups(destination, fullBackup, source.exportBackup(fullBackup))
	erasedCopy.requireErased()
	kept.fixture = destination
	kept.requireActiveAnswers(oldGeneration)
}
