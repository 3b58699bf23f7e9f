package history

import (
	"testing"

	"github.com/genswitch/genswitch/internal/engine/analysis"
)

func TestAttributeAndFacetRules(t *testing.T) {
	newAnswer := func(change func(*Search)) []Record {
		return listRecords(newReferenceAnswer(t, newCall(10, 11), analysis.InitialSchemeJSON, func(s *Search) {
			s.ShowsAttributes, s.CountsTotal, s.Total = true, true, 4
			s.FacetCounts = map[string]int64{
				"status=new": 2, "status=closed": 1, "status=open": 1, "tags=vpn": 1, "tags=billing": 1, "tags=login": 1,
			}
		}, change))
	}
	correct := newAnswer(func(*Search) {})
	newHit := func(updated uint32) []Record {
		return listRecords(newProbe(newCall(10, 11), 1, func(s *Search) { s.Hits[0].Attributes = &Attributes{Updated: updated} }))
	}
	runRuleCases(t, listPutsWithAttributes(), []ruleCase{
		{"wrong count", RuleOneGeneration, nil, correct, newAnswer(func(s *Search) { s.FacetCounts["status=new"]++ })},
		{"missing value", RuleOneGeneration, nil, correct, newAnswer(func(s *Search) { delete(s.FacetCounts, "tags=vpn") })},
		{"value of no match", RuleOneGeneration, nil, correct, newAnswer(func(s *Search) { s.FacetCounts["tags=other"] = 1 })},
		{"attributes of another version", RuleHitMatchesVersion, nil, newHit(9), newHit(10)},
	})
}
