package auth

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

func TestTokenChecksShareOnlyReadsThatFollowThem(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		const checkCount, readDuration = 1000, time.Second
		var reads sharedReads
		var revision, readCount atomic.Uint64
		read := func(context.Context) (*pb.RecentRevocations, error) {
			readCount.Add(1)
			defer time.Sleep(readDuration)
			return &pb.RecentRevocations{BaseRevision: revision.Load()}, nil
		}
		var checks sync.WaitGroup
		for range checkCount {
			checks.Go(func() {
				minRevision, startTime := revision.Add(1), time.Now()
				recent, err := reads.joinNextRead(t.Context(), read)
				assert.NoError(t, err)
				assert.GreaterOrEqual(t, recent.BaseRevision, minRevision)
				assert.LessOrEqual(t, time.Since(startTime), readDuration+revisionHedgeDelay)
			})
			time.Sleep(time.Millisecond)
		}
		checks.Wait()
		assert.LessOrEqual(t, readCount.Load(), uint64(checkCount*time.Millisecond/revisionHedgeDelay+2))
	})
}
