package dispatch

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/ctxtime"
	"github.com/genswitch/genswitch/internal/base/pb"
)

func TestForwardedControlCallOutlastsTimeout(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.nodes[1].silent.Store(true)
		var attemptCount atomic.Int64
		_, err := CallControl(t.Context(), f.Dispatcher, func(ctx context.Context, _ pb.ControlClient) (any, error) {
			if isDirect := attemptCount.Add(1) == 1; isDirect {
				<-ctx.Done()
			}
			return nil, ctxtime.Sleep(ctx, 3*CallTimeout)
		})
		require.NoError(t, err)
	})
}
