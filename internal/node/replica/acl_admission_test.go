package replica

import (
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/load/pressure"
	"github.com/genswitch/genswitch/internal/node/replica/store/storetest"
	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

func TestACLWorkOfWaitingDeletesDoesNotFillTheQueue(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		const aclBytes = 2 << 20
		limiter := newRequestLimiter(pressure.New(vfs.NewMem(), ""))
		request := &pb.WriteRequest{Operations: []*pb.Operation{storetest.NewDelete("acme", "wide", 1)}}
		var clients sync.WaitGroup
		for range 100 {
			clients.Go(func() {
				release, err := limiter.admitRecord(t.Context(), request.Operations, classifyRecord(request), estimateCost(request.Operations)+aclBytes, aclBytes)
				if err != nil {
					t.Error(err)
					return
				}
				time.Sleep(time.Millisecond)
				release()
			})
		}
		clients.Wait()
	})
}
