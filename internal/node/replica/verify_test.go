package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
)

func TestReplicaWithoutTheVerificationRecordCountsAsUnreachable(t *testing.T) {
	r := openSplitNode(t, t.TempDir()).loadParent(1)
	_, _, err := r.waitForWatermarks(t.Context(), &pb.VerifyRequest{
		Timestamp: uint64(r.state.Load().clock) + 1, CandidateGenerationId: 1, ActiveGenerationId: 1, WaitMilliseconds: 1,
	})
	require.True(t, apierror.HasCode(err, apierror.ReplicaNotReady), "the error is %v", err)
}
