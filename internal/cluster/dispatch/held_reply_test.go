package dispatch

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
)

func TestOverdueReplyIsUsedOnlyIfNoReplicaHasLessLag(t *testing.T) {
	const silent, failing = 1, 2
	for name, test := range map[string]struct {
		lagMilliseconds [3]uint64
		expected        uint64
	}{
		"one is current":         {[3]uint64{9000, 0, 9000}, 0},
		"all are overdue":        {[3]uint64{9000, 8000, 7000}, 7000},
		"one is silent":          {[3]uint64{9000, silent, 0}, 0},
		"only one has an answer": {[3]uint64{9000, silent, failing}, 9000},
	} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			for range 20 {
				for f.budget.AllowHedge() {
				}
				replies, err := CallReplicas(t.Context(), f.Dispatcher, Read[*pb.SearchResponse]{Targets: listAllTargets()}, func(ctx context.Context, attempt Attempt) (batch Batch[*pb.SearchResponse], err error) {
					response, err := pb.NewDataClient(attempt.Connection).GetRevision(ctx, &pb.GetRevisionRequest{})
					if err != nil {
						return batch, err
					}
					lag := test.lagMilliseconds[response.ConfigurationRevision-1]
					if lag == silent {
						<-ctx.Done()
					}
					if lag == silent || lag == failing {
						return batch, apierror.New(apierror.ReplicaNotReady, "")
					}
					batch.Replies = slices.Repeat([]*pb.SearchResponse{{LagMilliseconds: lag}}, len(attempt.Indexes))
					return batch, nil
				})
				require.NoError(t, err, name)
				for _, reply := range replies {
					require.Equal(t, test.expected, reply.LagMilliseconds, name)
				}
			}
		})
	}
}

func TestStaleReplyDivertsOnlyItsPartition(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		preferred := uint64(f.findFirstNode(listAllTargets()[0]))
		f.readAll(func(reply targetReply) bool { return reply != targetReply{index: 0, nodeID: preferred} }, nil)
		for _, reply := range f.readAll(nil, nil) {
			if (reply.nodeID == preferred) == (reply.index == 0) {
				t.Errorf("reply is %+v, expected node %d for every target but the first", reply, preferred)
			}
		}
		time.Sleep(fadeTimeConstant)
		if reply := f.readAll(nil, nil)[0]; reply.nodeID != preferred {
			t.Errorf("reply is %+v after fadeTimeConstant, expected node %d", reply, preferred)
		}
	})
}
