package rollout

import (
	"fmt"
	"math"
	"testing"

	"github.com/genswitch/genswitch/internal/base/pb"
)

var candidate = &pb.Generation{Id: 2, Name: "g2"}

func TestGrowingPercentKeepsMovedOrganizations(t *testing.T) {
	const orgCount = 50_000
	route := &pb.Route{ActiveGenerationId: 1}
	moved := map[string]bool{}
	for _, percent := range []float64{0, MinPercent, 1, 10, 50, 99.99, 100} {
		route.Rollout = AddStage(route.Rollout, candidate, &pb.Stage{Percent: percent})
		for i := range orgCount {
			org := fmt.Sprint("org", i)
			if GetGenerationID(route, org) == candidate.Id {
				moved[org] = true
			} else if moved[org] {
				t.Fatalf("%s moved back at %v%%", org, percent)
			}
		}
		share := percent / 100
		if expected := orgCount * share; math.Abs(float64(len(moved))-expected) > 4*math.Sqrt(expected*(1-share)) {
			t.Errorf("%v%% moved %d organizations, expected about %.0f", percent, len(moved), expected)
		}
	}
}

func TestStagesCommute(t *testing.T) {
	first, second := &pb.Stage{Percent: 5, Orgs: []string{"z", "a"}}, &pb.Stage{Percent: 1, Orgs: []string{"m", "a"}}
	expected := &pb.Rollout{GenerationId: 2, GenerationName: "g2", Percent: 5, Orgs: []string{"a", "m", "z"}}
	for _, stages := range [][2]*pb.Stage{{first, second}, {second, first}} {
		if actual := AddStage(AddStage(nil, candidate, stages[0]), candidate, stages[1]); !actual.EqualVT(expected) {
			t.Errorf("rollout is %v, expected %v", actual, expected)
		}
	}
}

func BenchmarkGetGenerationID(b *testing.B) {
	for _, orgCount := range []int{0, MaxOrgCount} {
		stage := &pb.Stage{Percent: 10}
		for i := range orgCount {
			stage.Orgs = append(stage.Orgs, fmt.Sprint("org", i))
		}
		route := &pb.Route{ActiveGenerationId: 1, Rollout: AddStage(nil, candidate, stage)}
		b.Run(fmt.Sprint("orgs=", orgCount), func(b *testing.B) {
			for b.Loop() {
				GetGenerationID(route, "org5000")
			}
		})
	}
}
