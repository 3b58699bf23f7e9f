package control

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/pb"
)

func TestRepeatedCutoversOvertakeOnlyOneRollbackAttempt(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.createReadyGeneration("g2")
		f.expectCode("")(f.cutOver("g2", nil))
		ctx, cancel := context.WithCancel(t.Context())
		var cutovers sync.WaitGroup
		defer cutovers.Wait()
		defer cancel()
		cutovers.Go(func() {
			for ctxtime.TrySleep(ctx, 3*time.Millisecond) {
				_, _ = f.Cutover(ctx, &pb.CutoverRequest{Name: "g2"})
			}
		})
		sendAttempt := func() (*pb.RouteInfo, error) {
			request := &pb.RollbackRequest{From: "g2", AttemptSequence: new(f.log.state.getMap().Commands.Sequence)}
			time.Sleep(10 * time.Millisecond)
			return f.Rollback(t.Context(), request)
		}
		f.expectCode(apierror.ReplicaNotReady)(sendAttempt())
		route, err := sendAttempt()
		require.NoError(t, err)
		require.Equal(t, "g1", route.Active)
	})
}
