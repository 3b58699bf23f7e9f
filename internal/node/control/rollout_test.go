package control

import (
	"fmt"
	"testing"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/base/rollout"
)

func (f *fixture) addStage(name string, ifEpoch *uint64, percent float64, orgs ...string) (*pb.RouteInfo, error) {
	response, err := f.Cutover(f.t.Context(), &pb.CutoverRequest{Name: name, IfEpoch: ifEpoch, Stage: &pb.Stage{Percent: percent, Orgs: orgs}})
	if response.GetFailedGate() != nil {
		return nil, apierror.New(apierror.GateFailed, "%v", response.FailedGate)
	}
	return response.GetRoute(), err
}

// expectRollout returns a function that checks the results of a call.
func (f *fixture) expectRollout(active, name string, epoch uint64, percent float64, orgs ...string) func(*pb.RouteInfo, error) {
	return func(actual *pb.RouteInfo, err error) {
		f.t.Helper()
		expected := &pb.Rollout{GenerationId: actual.GetRollout().GetGenerationId(), GenerationName: name, Percent: percent, Orgs: orgs}
		if err != nil || actual.Active != active || actual.Epoch != epoch || !actual.Rollout.EqualVT(expected) {
			f.t.Fatalf("route is %v (error %v), expected %s in epoch %d with the rollout %v", actual, err, active, epoch, expected)
		}
	}
}

func TestStagesAccumulateAndOneRollbackUndoesThem(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.createReadyGeneration("g2")
		for range 2 {
			f.expectRollout("g1", "g2", 2, 10)(f.addStage("g2", new(uint64(1)), 10))
		}
		f.expectCode(apierror.EpochConflict)(f.addStage("g2", new(uint64(1)), 20))
		f.expectRollout("g1", "g2", 3, 10, "a", "b")(f.addStage("g2", nil, 0, "b", "a"))
		f.expectRollout("g1", "g2", 3, 10, "a", "b")(f.addStage("g2", nil, 5, "a"))
		f.expectCode(apierror.GenerationInUse)(f.cutOver("g1", nil))
		f.expectCode(apierror.GenerationInUse)(f.setPaused("g2", true))
		f.expectCode(apierror.GenerationInUse)(f.dropGeneration("g2", true))
		for range 2 {
			expected := &pb.RouteInfo{Active: "g1", Previous: "g2", Epoch: 4, IsRolledBack: true}
			if actual, err := f.rollBack("g2", new(uint64(3))); err != nil || !actual.EqualVT(expected) {
				t.Fatalf("route is %v (error %v), expected %v", actual, err, expected)
			}
		}
		// This would move every organization to g2 without a gate.
		f.expectCode(apierror.NoRollbackTarget)(f.rollBack("g1", nil))

		f.expectRollout("g1", "g2", 5, 1)(f.addStage("g2", nil, 1))
		f.expectRoute("g2", "g1", 6)(f.cutOver("g2", nil))
		f.expectRoute("g2", "g1", 6)(f.addStage("g2", nil, 1))
		f.expectRollback("g1", "g2", 7)(f.rollBack("g2", nil))
	})
}

func TestRolloutBesideOtherGenerations(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.createReadyGeneration("g2")
		f.createReadyGeneration("g3")
		f.expectRoute("g2", "g1", 2)(f.cutOver("g2", nil))
		f.expectRollout("g2", "g3", 3, 10)(f.addStage("g3", nil, 10))
		f.expectCode(apierror.GenerationInUse)(f.cutOver("g1", nil))
		f.expectCode(apierror.GenerationInUse)(f.addStage("g1", nil, 10))
		f.expectRollout("g1", "g3", 4, 10)(f.rollBack("g2", nil))

		orgs := make([]string, rollout.MaxOrgCount)
		for i := range orgs {
			orgs[i] = fmt.Sprint("org", i)
		}
		f.expectCode("")(f.addStage("g3", nil, 0, orgs...))
		f.expectCode(apierror.InvalidRequest)(f.addStage("g3", nil, 0, "another"))
	})
}

func TestEveryStageIsGated(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.createReadyGeneration("g2")
		f.expectRollout("g1", "g2", 2, 10)(f.addStage("g2", nil, 10))
		f.changeWorld(func(world *fakeWorld) { world.partitions[2].lacksMajority = true })
		f.expectCode(apierror.GateFailed)(f.addStage("g2", nil, 20))
		f.expectRollout("g1", "g2", 2, 10)(f.GetRoute(t.Context(), nil))
	})
}

func TestUndoneRolloutKeepsRollbackTarget(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.createReadyGeneration("g2")
		f.createReadyGeneration("g3")
		f.expectRoute("g2", "g1", 2)(f.cutOver("g2", nil))
		f.expectRollout("g2", "g3", 3, 10)(f.addStage("g3", nil, 10))
		expected := &pb.RouteInfo{Active: "g2", Previous: "g3", RollbackTarget: "g1", Epoch: 4, IsRolledBack: true}
		if actual, err := f.rollBack("g3", nil); err != nil || !actual.EqualVT(expected) {
			t.Fatalf("route is %v (error %v), expected %v", actual, err, expected)
		}
		f.expectCode(apierror.GenerationInUse)(f.setPaused("g1", true))
		f.expectCode(apierror.GenerationInUse)(f.dropGeneration("g1", false))
		f.expectCode("")(f.dropGeneration("g3", false))
		f.expectRoute("g2", "g1", 4)(f.GetRoute(t.Context(), nil))
		f.expectCode(apierror.NoRollbackTarget)(f.rollBack("g1", nil))
		f.expectRollback("g1", "g2", 5)(f.rollBack("g2", nil))
	})
}
