package control

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/base/rollout"
)

func (f *fixture) rollBackOrgs(from string, ifEpoch *uint64, orgs ...string) (*pb.RouteInfo, error) {
	return f.Rollback(f.t.Context(), &pb.RollbackRequest{From: from, IfEpoch: ifEpoch, Orgs: orgs})
}

func (f *fixture) getAnsweringName(org string) string {
	configuration := f.log.state.getMap().Configuration
	return findGenerationByID(configuration, rollout.GetGenerationID(configuration.Route, org)).GetName()
}

// expectAnswers returns a function that checks a call, and then the generations of the organizations a, b and c.
func (f *fixture) expectAnswers(expected string) func(*pb.RouteInfo, error) {
	return func(_ *pb.RouteInfo, err error) {
		f.t.Helper()
		require.NoError(f.t, err)
		require.Equal(f.t, expected, f.getAnsweringName("a")+" "+f.getAnsweringName("b")+" "+f.getAnsweringName("c"))
	}
}

func TestPinnedOrganizationStaysUntilAStageNamesIt(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.createReadyGeneration("g2")
		f.createReadyGeneration("g3")
		f.expectCode(apierror.NoRollbackTarget)(f.rollBackOrgs("g2", nil, "a"))
		f.expectAnswers("g2 g2 g1")(f.addStage("g2", nil, 0, "a", "b"))
		for range 2 {
			f.expectAnswers("g1 g2 g1")(f.rollBackOrgs("g2", new(uint64(2)), "a"))
		}
		f.expectCode(apierror.EpochConflict)(f.rollBackOrgs("g2", new(uint64(2)), "b"))
		f.expectAnswers("g1 g2 g2")(f.addStage("g2", nil, 99.99))
		for range 2 {
			f.expectAnswers("g1 g2 g2")(f.cutOver("g2", nil))
		}
		f.expectAnswers("g1 g3 g3")(f.cutOver("g3", nil))
		f.expectAnswers("g1 g2 g3")(f.rollBackOrgs("g3", nil, "a", "b"))
		f.expectCode(apierror.GenerationInUse)(f.dropGeneration("g1", true))
		f.expectCode(apierror.GenerationInUse)(f.setPaused("g1", true))
		f.expectAnswers("g3 g2 g3")(f.addStage("g3", nil, 0, "a"))
		f.expectCode("")(f.dropGeneration("g1", false))
		route, err := f.rollBack("g3", nil)
		f.expectAnswers("g2 g2 g2")(route, err)
		require.Empty(t, route.Pins)
	})
}

func TestPartialRollbackCancelsOnlyCutovers(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.createReadyGeneration("g2")
		f.expectAnswers("g2 g2 g2")(f.addStage("g2", nil, 0, "a", "b", "c"))
		stage, other, whole, late := f.issueCommand("stage"), f.issueCommand("other"), f.issueCommand("whole"), f.issueCommand("late")
		f.expectAnswers("g1 g2 g2")(f.rollBackOrgs("g2", nil, "a"))
		f.expectCode(apierror.EpochConflict)(f.Cutover(t.Context(), &pb.CutoverRequest{Name: "g2", Stage: &pb.Stage{Orgs: []string{"a"}}, Identity: stage}))
		f.expectAnswers("g1 g1 g2")(f.Rollback(t.Context(), &pb.RollbackRequest{From: "g2", Orgs: []string{"b"}, Identity: other}))
		f.expectAnswers("g1 g1 g1")(f.Rollback(t.Context(), &pb.RollbackRequest{From: "g2", Identity: whole}))
		f.expectAnswers("g2 g2 g2")(f.cutOver("g2", nil))
		f.expectCode(apierror.EpochConflict)(f.Rollback(t.Context(), &pb.RollbackRequest{From: "g2", Orgs: []string{"c"}, Identity: late}))
	})
}

func TestEverySwitchHasItsEffectAndMovesNoOtherPinnedOrganization(t *testing.T) {
	names, orgs, effectCounts := []string{"g1", "g2", "g3"}, []string{"a", "b", "c"}, map[int]int{}
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.createReadyGeneration("g2")
		f.createReadyGeneration("g3")
		random := rand.New(rand.NewPCG(5, 6))
		for step := range 1500 {
			kind, name, named := random.IntN(5), names[random.IntN(3)], orgs[random.IntN(3)]
			before, routeBefore := map[string]string{}, f.log.state.getMap().Configuration.Route
			for _, org := range orgs {
				before[org] = f.getAnsweringName(org)
			}
			_, err := []func() (*pb.RouteInfo, error){
				func() (*pb.RouteInfo, error) { return f.rollBackOrgs(name, nil, named) },
				func() (*pb.RouteInfo, error) { return f.addStage(name, nil, 0, named) },
				func() (*pb.RouteInfo, error) { return f.rollBack(name, nil) },
				func() (*pb.RouteInfo, error) { return f.addStage(name, nil, 50) },
				func() (*pb.RouteInfo, error) { return f.cutOver(name, nil) },
			}[kind]()
			for _, org := range orgs {
				after := f.getAnsweringName(org)
				description := fmt.Sprintf("step %d: kind %d for %s and %s moves %s from %s to %s under %v: %v", step, kind, name, named, org, before[org], after, routeBefore, err)
				if after != before[org] {
					effectCounts[kind]++
				}
				switch isPinned := rollout.FindPin(routeBefore, org) != nil; {
				case err != nil, kind <= 1 && org != named, kind >= 3 && isPinned, (kind == 0 || kind == 2) && before[org] != name:
					require.Equal(t, before[org], after, description)
				case kind == 0, kind == 2:
					require.NotEqual(t, name, after, description)
				case kind != 3:
					require.Equal(t, name, after, description)
				}
			}
		}
	})
	require.Len(t, effectCounts, 5)
}

func TestMapThatRecoveryLackedStillPins(t *testing.T) {
	for scenario, expected := range map[string]string{"stage": "g1 g2 g1", "cutover": "g1 g2 g2", "confirmed": "g2 g2 g2"} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f.createReadyGeneration("g2")
			if f.expectCode("")(f.addStage("g2", nil, 0, "a", "b")); scenario != "stage" {
				f.expectCode("")(f.cutOver("g2", nil))
			}
			lost := f.log.state.getMap().CloneVT()
			require.NoError(t, applyRollback(lost, &pb.CommandRecord{}, &pb.RollbackRequest{From: "g2", Orgs: []string{"a"}}, false))
			lost.Version += 100
			f.expectCode("")(f.RemoveNodes(t.Context(), &pb.RemoveNodesRequest{RecoveryNumber: 1e12}))
			if scenario == "confirmed" {
				f.expectCode("")(f.addStage("g2", nil, 0, "a"))
			}
			for range 2 {
				_, err := f.SupersedeMap(t.Context(), lost)
				f.expectAnswers(expected)(nil, err)
			}
		})
	}
}
