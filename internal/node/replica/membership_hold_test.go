package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/testing/fakeclock"
)

func TestHoldDelaysOnlyTheSplitOrganizationsMembershipsAndPauses(t *testing.T) {
	fakeclock.RunTest(t, func(t *testing.T) {
		var hold membershipHold
		measureWait := func(operation *pb.Operation) time.Duration {
			startTime := time.Now()
			hold.startHold(time.Second)
			hold.waitForHold(t.Context(), keyspace.Range{Last: keyspace.GetDocumentKey(splitOrg, "last")}, []*pb.Operation{operation})
			return time.Since(startTime)
		}
		membership := &pb.Operation{Org: splitOrg, Id: "agents", Principal: "user:ann"}
		require.Zero(t, measureWait(newACLWrite("ticket", 1, "user:ann")))
		require.Zero(t, measureWait(&pb.Operation{Org: "other", Id: "agents", Principal: "user:ann"}))
		time.Sleep(time.Second / 2)
		require.Equal(t, time.Second/2, measureWait(membership))
		time.Sleep(holdPauseFactor*time.Second - time.Nanosecond)
		require.Zero(t, measureWait(membership))
		time.Sleep(time.Nanosecond)
		require.Equal(t, time.Second, measureWait(membership))
	})
}
