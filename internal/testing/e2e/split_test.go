package e2e

import (
	"context"
	"fmt"
	"math"
	"os"
	"reflect"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/cli/localcluster"
	"github.com/genswitch/genswitch/internal/testing/testcluster"
)

func (o *organization) splitInto(partitionCount int) {
	o.t.Helper()
	spanned, err := callUntilAnswered(o.ctx, func() (*client.OrgPartitions, error) { return o.api.SplitOrg(o.ctx, o.name, partitionCount) })
	require.NoError(o.t, err)
	if spanned.Partitions != partitionCount || len(spanned.PartitionIDs) != partitionCount {
		o.t.Fatalf("%s spans %+v, expected %d partitions", o.name, spanned, partitionCount)
	}
}

func (f *fixture) waitForPartitionCount(api *client.Client, minimum int) {
	f.t.Helper()
	waitUntil(f.t, "the partitions have split", func() error {
		cluster, err := api.GetCluster(f.ctx)
		if err == nil && len(cluster.Partitions) < minimum {
			err = fmt.Errorf("the cluster has %d partitions, expected at least %d", len(cluster.Partitions), minimum)
		}
		return err
	})
}

func TestSplitChangesNoAnswerCursorOrPosition(t *testing.T) {
	f := startParallelFixture(t, localcluster.Config{PartitionCount: 1})
	var orgs []*organization
	for i := range 5 {
		org := f.newOrganization(fmt.Sprint("org", i))
		org.loadDocuments(120)
		org.writeRange(0, 40, org.newChange)
		confidential := org.newPut("confidential")
		confidential.Body, confidential.ACL = "payroll", &client.ACL{Version: 1, Allow: []string{"group:staff"}}
		org.writeOperations(confidential, org.newMembership(client.OpAddMember, "staff", "user:member"))
		org.revoked[confidential.ID] = true
		orgs = append(orgs, org)
	}
	// The split one has neighbors that stay and neighbors that move.
	slices.SortFunc(orgs, func(a, b *organization) int { return keyspace.GetHomeKey(a.name).Compare(keyspace.GetHomeKey(b.name)) })
	split := orgs[2]
	f.buildNewGeneration()
	query := client.SearchRequest{Query: commonTerm, Limit: 20}
	firstPage := split.searchUntilFresh(f.api, query)
	query.Cursor = firstPage.NextCursor
	expectedHits := split.readAllPages(f.api, query, oldGeneration)
	expectedChanges, end := followFeed(f, "", "")

	split.splitInto(3)
	split.splitInto(7)
	split.splitInto(7)

	if hits := split.readAllPages(f.api, query, oldGeneration); !reflect.DeepEqual(hits, expectedHits) {
		t.Fatalf("the cursor continues with %+v, expected %+v", hits, expectedHits)
	}
	// followFeed resumes after every 64th position.
	if changes, _ := followFeed(f, "", ""); !reflect.DeepEqual(changes, expectedChanges) {
		t.Fatalf("the feed has %d changes, which differ from the %d before the split", len(changes), len(expectedChanges))
	}
	for _, change := range expectedChanges {
		if change.Org == split.name && change.Op == client.OpDelete {
			result, err := f.api.DeleteDocument(f.ctx, split.name, change.ID, change.Version)
			if require.NoError(t, err); result.Position != change.Position {
				t.Fatalf("a repeated delete has position %s, expected %s", result.Position, change.Position)
			}
		}
	}
	requireAllAnswers := func() {
		for _, org := range orgs {
			org.requireReferenceAnswers(f.api, oldGeneration, false)
			org.requireReferenceAnswers(f.api, newGeneration, false)
			org.requireStoredDocuments()
			org.requireMatchingIDs(f.api, client.SearchRequest{Query: "payroll", User: "member"}, "confidential")
		}
	}
	requireAllAnswers()

	split.loadDocuments(120)
	if changes, _ := followFeed(f, "", end); len(changes) != 120 {
		t.Fatalf("the feed has %d changes after the split, expected 120", len(changes))
	}
	f.cutOver()
	f.killProcesses(f.Nodes...)
	f.restartProcesses(f.Nodes...)
	requireAllAnswers()
	f.rollBack()
	// Each document has a position for its content and one for its ACL. The confidential one shares one.
	if changes, _ := followFeed(f, split.name, ""); len(changes) != 2*120+2 {
		t.Fatalf("the feed has %d changes of %s, expected %d", len(changes), split.name, 2*120+2)
	}
}

// Every query must succeed at once with the same scores, while the neighbors' writes go on.
func TestQueriesAndWritesContinueThroughSplits(t *testing.T) {
	f := startParallelFixture(t, localcluster.Config{PartitionCount: 1})
	queried, written := f.newOrganization("queried"), f.newOrganization("written")
	queried.loadDocuments(600)
	request := client.SearchRequest{Query: "reset vpn", User: readerUser, Limit: 30}
	expected := queried.searchUntilFresh(f.api, request).Hits

	api := client.New(f.GetRouterURLs(), f.Token, client.WithoutRetries())
	defer api.Close()
	ctx, stop := context.WithCancel(f.ctx)
	var traffic errgroup.Group
	for range 3 {
		traffic.Go(func() error {
			for ctx.Err() == nil {
				response, err := api.Search(f.ctx, queried.name, request)
				if err != nil {
					return err
				}
				if !response.Stale && !reflect.DeepEqual(response.Hits, expected) {
					return fmt.Errorf("hits are %+v, expected %+v", response.Hits, expected)
				}
			}
			return nil
		})
	}
	traffic.Go(func() (err error) {
		for index := 0; ctx.Err() == nil && err == nil; index += 3 {
			err = written.sendOperations(written.newChange(index%400), written.newChange((index+1)%400), written.newChange((index+2)%400))
		}
		return err
	})
	for partitionCount := 2; partitionCount <= 6; partitionCount++ {
		queried.splitInto(partitionCount)
		written.splitInto(partitionCount)
	}
	stop()
	require.NoError(t, traffic.Wait())
	written.requireStoredDocuments()
	written.requireActiveAnswers(oldGeneration)
}

func TestPartitionsSplitBySizeBetweenOrgsFirst(t *testing.T) {
	f := startParallelFixture(t, localcluster.Config{PartitionCount: 1, InitArguments: []string{"--split-documents", "300"}})
	var orgs []*organization
	for i := range 10 {
		orgs = append(orgs, f.newOrganization(fmt.Sprint("org", i)))
		orgs[i].loadDocuments(40)
	}
	f.waitForPartitionCount(f.api, 2)
	for _, org := range orgs {
		org.splitInto(1)
	}
	orgs[0].loadDocuments(1000)
	f.waitForPartitionCount(f.api, 5)
	for _, org := range orgs {
		org.requireActiveAnswers(oldGeneration)
	}
}

func TestSplitNeedsNoControlGroupOnceCommitted(t *testing.T) {
	testcluster.MarkLongTest(t)
	// The control group is on nodes 0 to 2, and the last third of the keys on nodes 2 to 4.
	f := startParallelFixture(t, localcluster.Config{NodeCount: 5, PartitionCount: 3})
	org := f.newOrganization("acme")
	for keyspace.HashName(org.name) < math.MaxUint64/4*3 {
		org.name += "+"
	}
	org.loadDocuments(100)
	f.buildNewGeneration()
	f.injectBugs(f.Nodes, fault.StallSplits)
	api := client.New(f.GetRouterURLs(), f.Token, client.WithoutRetries())
	defer api.Close()
	_, err := api.SplitOrg(f.ctx, org.name, 2)
	requireCode(t, err, client.CodeUnavailable)
	f.killProcesses(f.Nodes[:2]...)

	org.writeRange(0, 60, org.newChange)
	org.requireStoredDocuments()
	org.requireActiveAnswers(oldGeneration)
	f.waitForPartitionCount(f.routerClients[1], 4)

	// The next controller finds the split, and its gate and route reach the child.
	f.injectBugs(f.Nodes)
	f.restartProcesses(f.Nodes[:2]...)
	f.cutOver()
	org.splitInto(2)
	f.waitUntilHealthy()
	org.requireActiveAnswers(newGeneration)
}

func TestReplicaThatMissesSplitsCatchesUp(t *testing.T) {
	testcluster.MarkLongTest(t)
	tests := []struct {
		name                          string
		truncatesLog, restoresOldDisk bool
	}{
		{"by the log", false, false},
		{"by snapshots", true, false},
		{"from an old disk", false, true},
	}
	t.Parallel()
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			config := localcluster.Config{PartitionCount: 1}
			if test.truncatesLog {
				config.NodeArguments = []string{"--log-retention-mib", "1"}
			}
			f := startParallelFixture(t, config)
			org, absent := f.newOrganization("acme"), f.Nodes[2]
			org.loadDocuments(300)
			oldDisk := copyDisk(f, absent)
			if !test.restoresOldDisk {
				f.killProcesses(absent)
			}
			org.splitInto(4)
			org.writeRange(100, 400, org.newChange)
			if test.truncatesLog {
				org.loadDocuments(100)
				writeUntilLogsAreTruncated(f, f.Nodes[:2])
			}
			if test.restoresOldDisk {
				f.killProcesses(absent)
				require.NoError(t, os.RemoveAll(absent.DataDirectory))
				require.NoError(t, os.Rename(oldDisk, absent.DataDirectory))
			}
			f.restartProcesses(absent)
			f.waitUntilHealthy()
			expectedChanges, _ := followFeed(f, org.name, "")

			// The replica's copy of every range is complete and durable, and makes a majority.
			f.runOnReplica(absent, func(api *client.Client) { org.requireReferenceAnswers(api, oldGeneration, true) })
			f.killProcesses(absent, f.Nodes[0])
			f.restartProcesses(absent)
			f.runOnReplica(absent, func(api *client.Client) { org.requireReferenceAnswers(api, oldGeneration, true) })
			for range 4 {
				if changes, _ := followFeed(f, org.name, ""); !reflect.DeepEqual(changes, expectedChanges) {
					t.Fatalf("the feed has %d changes, which differ from the %d before the restart", len(changes), len(expectedChanges))
				}
			}
			requireFullService(org)
		})
	}
}

func TestSplitDuringBuild(t *testing.T) {
	f := startParallelFixture(t, localcluster.Config{PartitionCount: 1})
	org := f.newOrganization("acme")
	org.loadDocuments(2000)
	f.createNewGeneration(true)
	org.splitInto(2)
	f.injectBugs(f.Nodes, fault.StallScan)
	_, err := f.api.ResumeGeneration(f.ctx, newGeneration)
	require.NoError(t, err)
	org.splitInto(4)
	f.injectBugs(f.Nodes)
	org.splitInto(8)
	f.waitUntilNewGenerationIsReady()
	f.cutOver()
	org.requireActiveAnswers(newGeneration)
}
