package control

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
)

func TestRequestThatWasIssuedBeforeTheHistoryIsRefused(t *testing.T) {
	for _, discardHistory := range []func(*fixture){(*fixture).overflowHistory, func(f *fixture) {
		_, err := f.RemoveNodes(f.t.Context(), &pb.RemoveNodesRequest{RecoveryNumber: 1})
		require.NoError(f.t, err)
	}} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f.createReadyGeneration("g2")
			late := f.issueCommand("late")
			require.NoError(t, f.sendAttempt("cutover", nil))
			require.NoError(t, f.sendAttempt("rollback", nil))
			discardHistory(f)
			f.expectCode(apierror.CommandExpired)(nil, f.sendAttempt("cutover", late))
			require.NoError(t, f.sendAttempt("cutover", f.issueCommand("new")))
		})
	}
}

func TestLateRollbackDoesNotActivateRejectedGeneration(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.createReadyGeneration("g2")
		f.createReadyGeneration("g3")
		f.expectRoute("g2", "g1", 2)(f.cutOver("g2", nil))
		late := f.issueCommand("late")
		f.expectRoute("g3", "g2", 3)(f.cutOver("g3", nil))
		_, err := f.Rollback(t.Context(), &pb.RollbackRequest{From: "g3"})
		require.NoError(t, err)
		f.expectCode(apierror.EpochConflict)(nil, f.sendAttempt("rollback", late))
		require.NoError(t, f.sendAttempt("rollback", f.issueCommand("new")))
	})
}

func TestRollbackDuringVerificationCancelsTheCutoverAfterIt(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.createReadyGeneration("g2")
		pinned, release := f.issueCommand("pinned"), f.blockGates()
		var verification errgroup.Group
		verification.Go(func() error {
			_, err := f.VerifyGeneration(t.Context(), &pb.VerifyGenerationRequest{Name: "g2"})
			return err
		})
		synctest.Wait()
		require.NoError(t, f.sendAttempt("rollback", nil))
		close(release)
		require.NoError(t, verification.Wait())
		f.expectCode(apierror.EpochConflict)(nil, f.sendAttempt("cutover", pinned))
	})
}

func TestRouteListsConflictsThatTheEpochDoesNotShow(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		expectCanceled := func(expected ...string) {
			t.Helper()
			route, err := f.GetRoute(t.Context(), &pb.GetRouteRequest{IncludesSequence: true})
			require.NoError(t, err)
			require.Equal(t, expected, route.CanceledGenerations)
		}
		f.createReadyGeneration("g2")
		expectCanceled()
		require.NoError(t, f.sendAttempt("drop", nil))
		f.createReadyGeneration("g2")
		expectCanceled("g2")
		for range 2 {
			f.expectRoute("g2", "g1", 2)(f.cutOver("g2", new(uint64(1))))
			expectCanceled()
		}
		f.expectRoute("g2", "g1", 2)(f.cutOver("g2", new(uint64(2))))
		expectCanceled("g1")
		for range 2 {
			f.expectRollback("g1", "g2", 3)(f.rollBack("g2", new(uint64(2))))
			expectCanceled()
		}
		f.expectRollback("g1", "g2", 3)(f.rollBack("g2", new(uint64(3))))
		expectCanceled("g2")
		f.overflowHistory()
		expectCanceled("g1", "g2")
		require.NoError(t, f.sendAttempt("cutover", nil))
		expectCanceled()
	})
}
