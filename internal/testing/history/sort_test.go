package history

import (
	"fmt"
	"slices"
	"testing"

	"github.com/genswitch/genswitch/internal/engine/analysis"
)

// listPutsWithAttributes writes the documents of newReferenceAnswer.
func listPutsWithAttributes() (puts []Record) {
	for index, attributes := range []Attributes{
		{Status: 0, Updated: 9},                     // new
		{Status: 4, Tags: 1<<0 | 1<<1, Updated: 10}, // closed; vpn, billing
		{Status: 1, Tags: 1 << 2, Updated: 2},       // open; login
		{Status: 0, Updated: 9},
	} {
		change := newPutChange(DocumentIndex(index), 1, publicACL)
		change.Content.Attributes = attributes
		puts = append(puts, newWrite(newCall(1, 2), change))
	}
	return puts
}

func TestSortRules(t *testing.T) {
	newAnswer := func(sort Sort, isCompared bool, order ...DocumentIndex) Record {
		return newReferenceAnswer(t, newCall(10, 11), analysis.InitialSchemeJSON, func(s *Search) {
			byScore := s.Hits
			s.Sort, s.Compare, s.Limit, s.Hits = &sort, isCompared, len(order), nil
			for _, document := range order {
				s.Hits = append(s.Hits, byScore[slices.IndexFunc(byScore, func(hit Hit) bool { return hit.Document == document })])
			}
		})
	}
	var cases []ruleCase
	for sort, order := range map[Sort][]DocumentIndex{
		{"status", false}: {1, 0, 3, 2}, {"status", true}: {2, 0, 3, 1},
		{"tags", false}: {1, 2, 0, 3}, {"tags", true}: {1, 2, 0, 3},
		{"updated", false}: {2, 0, 3, 1}, {"updated", true}: {1, 0, 3, 2},
	} {
		for rank := range len(order) - 1 {
			swapped := slices.Clone(order)
			swapped[rank], swapped[rank+1] = order[rank+1], order[rank]
			cases = append(cases, ruleCase{fmt.Sprint(sort, swapped), RuleOneGeneration, nil,
				listRecords(newAnswer(sort, true, order...)), listRecords(newAnswer(sort, false, swapped...))})
		}
		cases = append(cases, ruleCase{fmt.Sprint(sort, " omits its first hit"), RuleOneGeneration, nil,
			listRecords(newAnswer(sort, true, order[:2]...)), listRecords(newAnswer(sort, true, order[1:3]...))})
	}
	runRuleCases(t, listPutsWithAttributes(), cases)
}
