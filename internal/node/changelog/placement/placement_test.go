package placement

import (
	"reflect"
	"strings"
	"testing"
)

// parseMembers reads words of a node's letter and flags: voter, leader, absent, lost (x), healthy and stable. IDs count from 1.
func parseMembers(text string) (members []Member[rune]) {
	for i, word := range strings.Fields(text) {
		hasFlag := func(flag rune) bool { return strings.ContainsRune(word[1:], flag) }
		members = append(members, Member[rune]{uint64(i + 1), rune(word[0]), hasFlag('v'), hasFlag('l'), hasFlag('a'), hasFlag('x'), hasFlag('h'), hasFlag('s')})
	}
	return members
}

func TestPlanStep(t *testing.T) {
	for members, expected := range map[string]Step[rune]{
		"Avlh Bvh Cvh R":         {PlacedVoters: []uint64{1, 2, 3}, IsReached: true},
		"Avlh Bvh Dvh R":         {MissingNodes: []rune("C")},
		"Avlh Bvh Cva R":         {MissingNodes: []rune("C")},
		"Avlh Bvh Dvh Ch R":      {},
		"Avlh Bvh Dvh Chs R":     {AddedVoters: []uint64{4}, RemovedVoters: []uint64{3}},
		"Avh Bvh Dvlh Chs R":     {AddedVoters: []uint64{4}, RemovedVoters: []uint64{3}},
		"Avlh Bvh Cva Chs R":     {AddedVoters: []uint64{4}, RemovedVoters: []uint64{3}},
		"Avlh Dvh Ev Chs R":      {AddedVoters: []uint64{4}, RemovedVoters: []uint64{3}},
		"Avlh Bvh Chs R":         {AddedVoters: []uint64{3}},
		"Avlh Bvh Dv C R":        {},
		"Avlh Bvh Dvx C R":       {RemovedVoters: []uint64{3}},
		"Avlh Bv Dvx C R":        {},
		"Avlh Dvx Evx B C R":     {},
		"Avlh Dvxh Evxh B C R":   {},
		"Avlh Dvx B C R":         {},
		"Avlh Bvh Dvx Evx C R":   {},
		"Avlh Bvh Fvh Dvx Evx R": {RemovedVoters: []uint64{4, 5}},
		"Avlh Bvh Cvx R":         {RemovedVoters: []uint64{3}},
		"Avlh Bvh Dv Cx R":       {RemovedLearner: 4},
		"Dvlh Avh Bvh C R":       {PlacedVoters: []uint64{2, 3}},
		"Avlh Bvh Cvh Dvh R":     {RemovedVoters: []uint64{4}},
		"Avlh Bvh Cvh Dvh Evh R": {RemovedVoters: []uint64{4, 5}},
		"Avlh Bvh Cvh Rvh":       {RemovedVoters: []uint64{4}},
		"Avlh Bvh Cvh D R":       {RemovedLearner: 4},
		"Avlh Bv Cv Dvh R":       {PlacedVoters: []uint64{1, 2, 3}},
		"Dvlh Cvh Bvh Avh R":     {PlacedVoters: []uint64{4, 3, 2}},
		"Avh Bvh Cvh Rvlh":       {PlacedVoters: []uint64{1, 2, 3}},
	} {
		if step := PlanStep(parseMembers(members), []rune("ABC"), []rune("R")); !reflect.DeepEqual(step, expected) {
			t.Errorf("members %q: step is %+v, expected %+v", members, step, expected)
		}
	}
}

func TestThreeVotersGrowToFiveInOneChange(t *testing.T) {
	for members, expected := range map[string][]uint64{"Avlh Bvh Cvh Dhs E": nil, "Avlh Bvh Cvh Dhs Ehs": {4, 5}, "Avlh Bvh Cvh Dvh Ehs": {5}} {
		if step := PlanStep(parseMembers(members), []rune("ABCDE"), nil); !reflect.DeepEqual(step.AddedVoters, expected) {
			t.Errorf("members %q: the added voters are %v, expected %v", members, step.AddedVoters, expected)
		}
	}
}
