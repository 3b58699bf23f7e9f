package dispatch

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/balance"
	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/cluster/clustermap"
)

func TestBusyNodeIsCalledAfterTheFirstResultOrATimeout(t *testing.T) {
	const short, long = time.Millisecond, balance.InitialHedgeDelay / 2
	for name, test := range map[string]struct {
		firstDuration, expectedStart time.Duration
		firstErr                     error
	}{
		"answer": {short, short, nil}, "failure": {short, short, apierror.New(apierror.ReplicaNotReady, "")}, "stall": {long, deferralRoundTrips * balance.MinDelay, nil},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				// Node 1 is the least busy, and node 2 has idle cores too.
				targets := listAllTargets()[:3]
				for i, load := range []float32{0, 1, 6} {
					targets[i].NodeID = clustermap.NodeID(i + 1)
					f.getPeer(targets[i].NodeID).recordReport(&pb.NodeReport{Load: load}, 0)
				}
				var starts sync.Map
				startTime := time.Now()
				_, err := CallReplicas(t.Context(), f.Dispatcher, Read[int]{Targets: targets, GainsFromFirstAnswer: true}, func(_ context.Context, a Attempt) (Batch[int], error) {
					if _, isRepeated := starts.LoadOrStore(a.Indexes[0], time.Since(startTime)); !isRepeated && a.Indexes[0] < 2 {
						time.Sleep(test.firstDuration)
						return Batch[int]{Replies: a.Indexes}, test.firstErr
					}
					return Batch[int]{Replies: a.Indexes}, nil
				})
				require.NoError(t, err)
				for index, expected := range []time.Duration{0, 0, test.expectedStart} {
					start, _ := starts.Load(index)
					require.Equal(t, expected, start, "target %d", index)
				}
			})
		})
	}
}
