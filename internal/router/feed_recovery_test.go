package router

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/base/pb"
)

func TestFeedRefusesAPageOfALaterRecoveryThanItsMap(t *testing.T) {
	m := newFeedModel(1)
	m.onReadChanges = func(request *pb.ReadChangesRequest) (*pb.ReadChangesResponse, error) {
		reply, err := m.answerRead(request)
		if err == nil {
			reply.RecoveryNumber = 7
		}
		return reply, err
	}
	_, err := startFixture(t, &m.fakeNode).client.ReadChanges(t.Context(), client.ChangesRequest{})
	require.ErrorContains(t, err, "is from recovery 7")
	require.True(t, client.IsTransient(err))
}
