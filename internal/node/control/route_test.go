package control

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
)

func TestCutoverAndRollbackRetriesChangeNothing(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.expectCode(apierror.NoRollbackTarget)(f.rollBack("g1", nil))
		f.expectCode(apierror.NotFound)(f.cutOver("g2", nil))
		f.createReadyGeneration("g2")
		f.expectCode(apierror.EpochConflict)(f.cutOver("g2", new(uint64(7))))
		for range 2 {
			f.expectRoute("g2", "g1", 2)(f.cutOver("g2", new(uint64(1))))
		}
		f.expectRoute("g2", "g1", 2)(f.cutOver("g2", nil))
		if configuration := f.getConfiguration(2); configuration.Route.Epoch != 2 || findGenerationByID(configuration, f.getGenerationID("g2")).RequiredTimestamp == 0 {
			t.Fatalf("after the cutover, partition 2 has %v", configuration)
		}
		f.expectCode(apierror.NoRollbackTarget)(f.rollBack("g1", nil))
		f.expectCode(apierror.EpochConflict)(f.rollBack("g2", new(uint64(1))))
		for range 2 {
			f.expectRollback("g1", "g2", 3)(f.rollBack("g2", new(uint64(2))))
		}
		f.expectRollback("g1", "g2", 3)(f.rollBack("g2", nil))
		f.expectCode(apierror.EpochConflict)(f.cutOver("g2", new(uint64(1))))
		f.expectRoute("g2", "g1", 4)(f.cutOver("g2", nil))
		f.expectCode(apierror.EpochConflict)(f.rollBack("g2", new(uint64(2))))
	})
}

func TestPendingRollbackFinishesUnderNextController(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.createReadyGeneration("g2")
		f.expectRoute("g2", "g1", 2)(f.cutOver("g2", nil))
		f.changeWorld(func(world *fakeWorld) { world.partitions[2].lacksMajority = true })
		f.expectRollback("g1", "g2", 3, 2)(f.rollBack("g2", nil))
		f.expectRollback("g1", "g2", 3, 2)(f.GetRoute(t.Context(), nil))
		f.expectSteadyState("g2", stateActive)
		f.log.term.Add(1)
		f.expectSteadyState("g1", stateReady)
		f.changeWorld(func(world *fakeWorld) { world.partitions[2].lacksMajority = false })
		f.waitForState("g1", stateActive)
		f.expectRollback("g1", "g2", 3)(f.rollBack("g2", nil))
	})
}

func (f *fixture) expectFailedChecks(name string, expected ...checkName) {
	f.t.Helper()
	response, err := f.Cutover(f.t.Context(), &pb.CutoverRequest{Name: name})
	require.NoError(f.t, err)
	var failed []checkName
	for _, check := range response.FailedGate.GetChecks() {
		if !check.Passed {
			failed = append(failed, checkName(check.Name))
		}
	}
	if response.Route != nil || !slices.Equal(failed, expected) {
		f.t.Fatalf("response is %v, expected the failed checks %v", response, expected)
	}
	f.expectRoute("g1", "", 1)(f.GetRoute(f.t.Context(), nil))
}

func TestOneReplicaFailsTheGate(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.createReadyGeneration("g2")
		for _, test := range []struct {
			check  checkName
			damage func(*pb.VerifyResponse)
		}{
			{checkDocuments, func(response *pb.VerifyResponse) { response.DocumentsFailure = "x" }},
			{checkPermissions, func(response *pb.VerifyResponse) { response.PermissionsFailure = "x" }},
			{checkPermissions, func(response *pb.VerifyResponse) { response.PermissionsDigest++ }},
		} {
			f.changeWorld(func(world *fakeWorld) {
				world.onVerify = func(_ context.Context, nodeID uint64, request *pb.VerifyRequest, response *pb.VerifyResponse) {
					if nodeID == 3 && request.PartitionId == 2 {
						test.damage(response)
					}
				}
			})
			f.expectFailedChecks("g2", test.check)
		}
	})
}

func TestPausedGenerationFailsTheGate(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.expectCode("")(f.createGeneration("g2", true))
		f.expectFailedChecks("g2", checkLag, checkDocuments, checkPermissions)
	})
}

func TestGateNeedsMajorityButNotSilentReplicas(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.createReadyGeneration("g2")
		f.changeWorld(func(world *fakeWorld) { world.silentNodes[2], world.silentNodes[3] = true, true })
		f.expectFailedChecks("g2", allChecks...)
		f.changeWorld(func(world *fakeWorld) { world.silentNodes[2] = false })
		f.expectRoute("g2", "g1", 2)(f.cutOver("g2", nil))
	})
}

func TestLagIsCheckedAgainAfterSlowChecks(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.createReadyGeneration("g2")
		var isLagging atomic.Bool
		f.changeWorld(func(world *fakeWorld) {
			world.onVerify = func(_ context.Context, _ uint64, request *pb.VerifyRequest, response *pb.VerifyResponse) {
				if request.VerificationId != 0 {
					time.Sleep(maxRoundAge + time.Millisecond)
				} else if isLagging.Load() {
					response.LagFailure = "x"
				}
			}
		})
		isLagging.Store(true)
		f.expectFailedChecks("g2", checkLag)
		isLagging.Store(false)
		f.expectRoute("g2", "g1", 2)(f.cutOver("g2", nil))
	})
}

func TestPassedLagCheckExpires(t *testing.T) {
	if result := (&gate{roundStart: time.Now().Add(-maxGateLag)}).buildResult(); result.Passed || result.Checks[1].Passed {
		t.Fatalf("result is %v, expected a failed lag check", result)
	}
}

func TestChangeDuringGateInvalidatesIt(t *testing.T) {
	for name, test := range map[string]struct {
		interrupt func(*fixture)
		expected  apierror.Code
	}{
		"rollback": {func(f *fixture) { f.expectRollback("g1", "g2", 3)(f.rollBack("g2", nil)) }, apierror.EpochConflict},
		"pause":    {func(f *fixture) { f.expectCode("")(f.setPaused("g3", true)) }, apierror.GateFailed},
		"drop":     {func(f *fixture) { f.expectCode("")(f.dropGeneration("g3", false)) }, apierror.NotFound},
		"new term": {func(f *fixture) { f.log.term.Add(1) }, apierror.Unavailable},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				f.createReadyGeneration("g2")
				f.createReadyGeneration("g3")
				f.expectRoute("g2", "g1", 2)(f.cutOver("g2", nil))
				started, done := make(chan struct{}, 1), make(chan error)
				f.changeWorld(func(world *fakeWorld) {
					world.onVerify = func(ctx context.Context, _ uint64, request *pb.VerifyRequest, _ *pb.VerifyResponse) {
						if request.VerificationId != 0 {
							// A second gate can start before the cutover notices its conflict.
							select {
							case started <- struct{}{}:
							default:
							}
							<-ctx.Done()
						}
					}
				})
				candidateID := f.getGenerationID("g3")
				go func() {
					_, err := f.cutOver("g3", nil)
					done <- err
				}()
				<-started
				test.interrupt(f)
				f.expectCode(test.expected)(nil, <-done)
				if route := f.log.state.getMap().Configuration.Route; route.ActiveGenerationId == candidateID {
					t.Fatalf("route is %v", route)
				}
			})
		})
	}
}

// expectRollback is expectRoute for a route that a rollback has set.
func (f *fixture) expectRollback(active, previous string, epoch uint64, pending ...uint32) func(*pb.RouteInfo, error) {
	return func(actual *pb.RouteInfo, err error) {
		f.t.Helper()
		if !actual.GetIsRolledBack() || !actual.IsTargetRejected {
			f.t.Fatalf("route is %v (error %v), expected is_rolled_back and is_target_rejected", actual, err)
		}
		actual.IsRolledBack, actual.IsTargetRejected = false, false
		f.expectRoute(active, previous, epoch, pending...)(actual, err)
	}
}
