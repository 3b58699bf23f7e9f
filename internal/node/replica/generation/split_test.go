package generation

import (
	"fmt"
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/segment"
	"github.com/genswitch/genswitch/internal/engine/sharing"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
)

func TestNewFileOfChildReplacesNoInheritedFile(t *testing.T) {
	f := newFixture(t)
	f.buildSmallGeneration()
	child, attach, err := f.index.OpenChild(storetest.Partition+1, f.peers, f.catalog.CopySuffix(keyspace.Key{}), keyspace.Timestamp(f.writer.State.Clock))
	require.NoError(t, err)
	defer child.Close()
	attach()
	require.Positive(t, child.files.getTotalBytes())
	created, err := child.files.writeFile(func(output io.Writer) error { return segment.WriteFile(output, nil) })
	require.NoError(t, err)
	require.NoFileExists(t, created.path)
}

func TestDescendantsOfServingIndexAnswerBeforeTheirFirstRounds(t *testing.T) {
	f, o := newBuiltFixture(t)
	f.occupyClasses(roundClass)
	holdRound(o)
	indexedCount := o.org.GetView().Size.DocumentCount
	f.applyOperation(storetest.NewPut(org, "attachment", 1, "ticket", nil))
	backlog, parent := o.subscription.GetBacklog(), f.index
	for i := range keyspace.PartitionID(2) {
		child, attach, err := parent.OpenChild(storetest.Partition+1+i, f.peers, parent.catalog.CopySuffix(keyspace.Key{}), keyspace.Timestamp(f.writer.State.Clock+1))
		require.NoError(t, err)
		t.Cleanup(child.Close)
		attach()
		inherited := child.getOrgIndex(child.catalog.GetOrg(org))
		view, err := inherited.pinStaleView(inherited.org.GetView())
		require.NoError(t, err)
		require.True(t, view.IsStale)
		require.Len(t, slices.Collect(view.Index.GetDocuments()), int(indexedCount))
		require.Equal(t, backlog.Timestamp, inherited.subscription.GetBacklog().Timestamp)
		require.False(t, child.GetBacklog(child.GetSettings().Scope).IsAfter(backlog.Timestamp), "the gate must wait for the first round")
		parent = child
	}
}

func TestRepeatedSplitKeepsReadyOrgsServingBesideAnotherOrgsBacklog(t *testing.T) {
	f := newFixture(t)
	f.buildSmallGeneration()
	f.occupyClasses(catchUpRoundClass, catchUpTaskClass, backgroundClass, claimClass)
	settings := newSettings(false)
	settings.ReadyScope = sharing.Layout{Uses: []*pb.IndexUse{{Id: 1}, {Id: 2, Orgs: []string{org}}}}.GetScope(1)
	f.index.SetSettings(settings)
	for i := range alwaysBulkDocuments {
		f.applyOperation(storetest.NewPut("catching-up", fmt.Sprint(i), 1, "text", nil))
	}
	parent := f.index
	for range 2 {
		child, attach, err := parent.OpenChild(parent.partition+1, f.peers, parent.catalog.CopySuffix(keyspace.Key{}), keyspace.Timestamp(f.writer.State.Clock))
		require.NoError(t, err)
		defer child.Close()
		attach()
		f.waitUntil("the ready organization is searchable", func() bool { return child.getOrgIndex(child.catalog.GetOrg(org)).published.Load().isComplete })
		require.False(t, child.GetStatus().Built)
		parent = child
	}
}
