package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
)

func TestReplicaWithoutTheVerificationRecordCountsAsUnreachable(t *testing.T) {
	n := openSplitNode(t, t.TempDir())
	r := n.loadParent(1)
	_, _, err := r.waitForWatermarks(t.Context(), &pb.VerifyRequest{
		Timestamp: uint64(r.state.Load().clock) + 1, CandidateGenerationId: 1, ActiveGenerationId: 1, WaitMilliseconds: 1,
	}, n.tableService)
	require.True(t, apierror.HasCode(err, apierror.ReplicaNotReady), "the error is %v", err)
}

func TestReplicaThatIsRemovedDuringItsAuditCountsAsUnreachable(t *testing.T) {
	n := openSplitNode(t, t.TempDir())
	r := n.loadParent(10)
	current, request := r.state.Load(), &pb.VerifyRequest{VerificationId: 1, CandidateGenerationId: 1, ActiveGenerationId: 1}
	r.checkpoints.addCheckpoint(r.captureCheckpoint(1, current))
	started := &audit{checkpoint: r.checkpoints.takeCheckpoint(1, current.clock), generations: current.getVerifiedGenerations(request)}
	require.NoError(t, r.Destroy())
	_, err := n.runAudit(t.Context(), r, started, &pb.VerifyResponse{})
	require.True(t, apierror.HasCode(err, apierror.ReplicaNotReady), "the error is %v", err)
}

func TestScrubWaitsForNoCheckpointOfFinishedVerification(t *testing.T) {
	n := openSplitNode(t, t.TempDir())
	r := n.loadParent(10)
	current := n.applyRecord(r, &pb.Record{VerificationId: 1}).state
	audited := &audit{checkpoint: r.checkpoints.takeCheckpoint(1, current.clock)}
	_, err := n.runAudit(t.Context(), r, audited, &pb.VerifyResponse{})
	require.NoError(t, err)
	require.NoError(t, n.store.ScrubFiles(t.Context()))
	require.False(t, audited.snapshot.IsBlockingScrub())
}
