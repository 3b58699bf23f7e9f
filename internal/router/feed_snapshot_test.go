package router

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
)

func TestPageReadsPresentStateIfItsNewSnapshotIsUnreachable(t *testing.T) {
	t.Parallel()
	m := newFeedModel(1)
	m.writeDocuments(1)
	m.onReadChanges = func(request *pb.ReadChangesRequest) (*pb.ReadChangesResponse, error) {
		if request.SnapshotAction == pb.SnapshotAction_SNAPSHOT_ACTION_CONFIRM {
			return nil, apierror.New(apierror.ReplicaNotReady, "the replica with the snapshot is silent")
		}
		return m.answerRead(request)
	}
	page, err := startFixture(t, &m.fakeNode).client.ReadChanges(t.Context(), client.ChangesRequest{Snapshot: client.NewSnapshot})
	require.NoError(t, err)
	require.Len(t, page.Changes, 1)
}
