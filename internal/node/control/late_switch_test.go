package control

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
)

func TestAbandonedRollbackAttemptDoesNotUndoLaterCutover(t *testing.T) {
	for _, earlierKind := range []string{"create", "stage", "cutover"} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f.createReadyGeneration("g2")
			require.NoError(t, f.sendAttempt(earlierKind, nil))
			identity := f.issueCommand("rollback")
			request := &pb.RollbackRequest{From: "g2", Identity: identity, AttemptSequence: &identity.Sequence}
			require.NoError(t, f.sendAttempt("cutover", nil))
			f.expectCode(apierror.ReplicaNotReady)(f.Rollback(t.Context(), request))
			f.expectSteadyState("g2", stateActive)

			// A router that still waits sends this attempt.
			request.AttemptSequence = &f.issueCommand("rollback").Sequence
			route, err := f.Rollback(t.Context(), request)
			require.NoError(t, err)
			require.Equal(t, "g1", route.Active)
		})
	}
}

func TestLateCutoverDoesNotUndoCutoverToActiveGeneration(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		f.createReadyGeneration("g2")
		late := f.issueCommand("late")
		f.expectRoute("g1", "", 1)(f.cutOver("g1", nil))
		f.expectCode(apierror.EpochConflict)(nil, f.sendAttempt("cutover", late))
	})
}

func TestRollbackCancelsCutoverThatWaitsForItsBuild(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.changeWorld(func(world *fakeWorld) { world.unbuiltNodes = map[uint64]bool{1: true, 2: true, 3: true} })
		require.NoError(t, f.sendAttempt("create", nil))
		pending := f.issueCommand("pending")
		pollGeneration := func() error {
			info, err := f.GetGeneration(t.Context(), &pb.GetGenerationRequest{Name: "g2", CutoverSequence: new(pending.Sequence)})
			if err == nil {
				pending.Sequence = info.CutoverSequence
			}
			return err
		}
		require.NoError(t, pollGeneration())
		time.Sleep(2 * announcementLifetime)
		// The announcement has expired, so the rollback is refused. It cancels that cutover all the same, but no later one.
		f.expectCode(apierror.NoRollbackTarget)(f.rollBack("g2", nil))
		f.expectCode(apierror.EpochConflict)(nil, pollGeneration())
		f.expectCode(apierror.EpochConflict)(nil, f.sendAttempt("cutover", pending))
		pending = f.issueCommand("next")
		for range maxCommandCount + 1 {
			f.expectCode(apierror.NotFound)(f.dropGeneration("absent", false))
			require.NoError(t, pollGeneration())
		}
		f.expectRoute("g1", "", 1)(f.rollBack("g2", nil))
		f.expectCode(apierror.EpochConflict)(nil, pollGeneration())
		f.expectCode(apierror.EpochConflict)(nil, f.sendAttempt("cutover", pending))
	})
}

func TestRefusedRollbackPromisesItsCancellation(t *testing.T) {
	configuration := &pb.Configuration{Route: &pb.Route{ActiveGenerationId: 1}, Generations: []*pb.Generation{{Id: 2, Name: "g2"}}}
	err := applyRollback(&pb.ClusterMap{Configuration: configuration, RouteChange: &pb.RouteChange{}}, &pb.CommandRecord{}, &pb.RollbackRequest{From: "g2"}, false)
	require.ErrorContains(t, err, "neither active")
	require.ErrorContains(t, err, "canceled")
}

func TestRefusedRollbackCancelsCutoverWithOnlyAnEpoch(t *testing.T) {
	history := &pb.CommandHistory{Sequence: 1, Records: []*pb.CommandRecord{{GenerationName: "g2", IsWithdrawal: true, RefusalCode: string(apierror.NoRollbackTarget)}}}
	configuration := &pb.Configuration{Generations: []*pb.Generation{{Name: "g2"}, {Name: "g3"}}}
	require.Equal(t, []string{"g2"}, listCanceledGenerations(&pb.ClusterMap{Configuration: configuration, Commands: history}))
}

func TestRollbackAwaitsAnnouncementAfterFailover(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.sendAttempt("create", nil))
		pending := f.issueCommand("pending")
		time.Sleep(announcementLifetime)
		f.log.term.Add(1)
		time.Sleep(time.Second)
		time.AfterFunc(time.Second, func() {
			_, _ = f.GetGeneration(t.Context(), &pb.GetGenerationRequest{Name: "g2", CutoverSequence: &pending.Sequence})
		})
		f.expectRoute("g1", "", 1)(f.rollBack("g2", nil))
		f.expectCode(apierror.EpochConflict)(nil, f.sendAttempt("cutover", pending))
	})
}

func TestRepeatedCutoverReturnsTheChecksOfItsFailedGate(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.createReadyGeneration("g2")
		f.changeWorld(func(world *fakeWorld) {
			world.onVerify = func(_ context.Context, _ uint64, _ *pb.VerifyRequest, response *pb.VerifyResponse) {
				response.DocumentsFailure = "g2 lacks a document"
			}
		})
		getFailedGate := func(identity *pb.CommandIdentity) *pb.GateResult {
			response, err := f.Cutover(t.Context(), &pb.CutoverRequest{Name: "g2", Identity: identity})
			require.NoError(t, err)
			require.Len(t, response.FailedGate.GetChecks(), len(allChecks))
			return response.FailedGate.CloneVT()
		}
		first := f.issueCommand("first")
		expected := getFailedGate(first)
		require.True(t, expected.EqualVT(getFailedGate(first)))
		getFailedGate(f.issueCommand("second"))
		for _, check := range expected.Checks {
			check.Detail = ""
		}
		require.True(t, expected.EqualVT(getFailedGate(first)))
	})
}

// The delayed requests are cutovers without if_epoch, and attempts of rollbacks that have ended with 503.
func TestRandomlyDelayedSwitchesUndoNothing(t *testing.T) {
	type delayedSwitch struct {
		isRollback, isOvertaken bool
		identity                *pb.CommandIdentity
	}
	for seed := range uint64(4) {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f.createReadyGeneration("g2")
			random, effectCount := rand.New(rand.NewPCG(seed, 0)), 0
			var delayed []delayedSwitch
			for step := range 200 {
				kind := []string{"cutover", "stage", "rollback"}[random.IntN(3)]
				isRollback := kind == "rollback"
				var err error
				switch choice := random.IntN(3); {
				case choice == 0:
					err = f.sendAttempt(kind, nil)
				case len(delayed) == 0 || choice == 1 && len(delayed) < 4:
					delayed = append(delayed, delayedSwitch{isRollback: isRollback, identity: f.issueCommand(step)})
					continue
				default:
					index, before := random.IntN(len(delayed)), f.formatCommandedState()
					request := delayed[index]
					if delayed, isRollback = slices.Delete(delayed, index, index+1), request.isRollback; isRollback {
						_, err = f.Rollback(t.Context(), &pb.RollbackRequest{From: "g2", AttemptSequence: &request.identity.Sequence})
					} else {
						_, err = f.Cutover(t.Context(), &pb.CutoverRequest{Name: "g2", Identity: request.identity})
					}
					if f.formatCommandedState() != before {
						effectCount++
						require.False(t, request.isOvertaken, "seed %d, step %d: %+v", seed, step, request)
					}
				}
				for i, other := range delayed {
					delayed[i].isOvertaken = other.isOvertaken || err == nil && other.isRollback != isRollback
				}
			}
			require.Positive(t, effectCount)
		})
	}
}
