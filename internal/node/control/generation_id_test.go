package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

func TestRestoredDisksRepeatNoGenerationIDAfterRecoveries(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		saved := &pb.ClusterMap{Configuration: &pb.Configuration{Route: &pb.Route{}}}
		recoveryNumber := uint64(time.Now().UnixMilli())
		for range 4 {
			recoveryNumber += RecoveryGap
			skipLostCounters(saved, recoveryNumber)
			time.Sleep(time.Second)
		}
		lostID := chooseGenerationID(saved.Configuration.LastGenerationId)
		time.Sleep(RecoveryGap * time.Millisecond)
		require.Greater(t, chooseGenerationID(saved.Configuration.LastGenerationId), lostID)

		skipLostCounters(saved, recoveryNumber+RecoveryGap)
		require.GreaterOrEqual(t, saved.Configuration.LastGenerationId, lostID)
	})
}
