package history

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
)

// Transition is one call of the only writer of an organization outside the corpus. Such calls never overlap, so their
// effects may be any that the API defines, including a lower version. The organization is empty before the first.
type Transition struct {
	Call
	Org         string `json:"org"`
	Description string `json:"description"`
	// Documents holds, by ID, the documents that exist once the call has taken effect.
	Documents map[string]ExpectedDocument `json:"documents,omitempty"`
}

// ExpectedDocument is the state of a document after a Transition.
type ExpectedDocument struct {
	Version int64    `json:"v"`
	Readers []string `json:"r,omitempty"`
	// Attribute is the value of the document's only attribute, or 0 if it has none.
	Attribute int64 `json:"a,omitempty"`
}

// Listing is a search that matches every document of an organization with Transition records.
type Listing struct {
	Call
	Org   string `json:"org"`
	User  string `json:"user"`
	Stale bool   `json:"stale,omitempty"`
	// Versions maps the ID of each hit to its version.
	Versions map[string]int64 `json:"versions,omitempty"`
	// If ShowsAttribute, Attributes maps the ID of each hit to its attribute, and FacetCounts maps each value to its count.
	ShowsAttribute bool             `json:"shows_attribute,omitempty"`
	Attributes     map[string]int64 `json:"attributes,omitempty"`
	FacetCounts    map[int64]int    `json:"facet_counts,omitempty"`
}

// sequence holds the transitions of one organization.
type sequence []*Transition

func (s sequence) sortByStart() {
	slices.SortFunc(s, func(a, b *Transition) int { return cmp.Compare(a.Start, b.Start) })
}

// listPossible returns the transitions whose state the organization can have had during call, oldest first.
func (s sequence) listPossible(call *Call) sequence {
	startedCount := sort.Search(len(s), func(index int) bool { return s[index].Start > call.End })
	for index := startedCount - 1; index >= 0; index-- {
		if s[index].Outcome == OutcomeOK && s[index].End < call.Start {
			return s[index:startedCount]
		}
	}
	return append(sequence{{Description: "the start"}}, s[:startedCount]...)
}

// checkListing checks each document by itself, because the partitions of an organization are read at different instants.
func (c *checker) checkListing(l *Listing, counts tally) {
	possible := c.sequences[l.Org].listPossible(&l.Call)
	floor := possible[0]
	s := subject{&l.Call, counts, func() string { return fmt.Sprintf("search in %s as user %q with stale=%t", l.Org, l.User, l.Stale) }}
	countStates := func(id string, accept func(ExpectedDocument) bool) (stateCount int) {
		for _, transition := range possible {
			if document, exists := transition.Documents[id]; exists && accept(document) {
				stateCount++
			}
		}
		return stateCount
	}
	checkDocument := func(rule Rule, id string, holds bool) bool {
		return s.checkRule(rule, holds, func() string {
			return fmt.Sprintf("document %s shows version %d (0 is absent), but was %+v after %s, acknowledged at %s; %d later calls had started",
				id, l.Versions[id], floor.Documents[id], floor.Description, formatTime(floor.End), len(possible)-1)
		})
	}
	isReadable := func(document ExpectedDocument) bool { return slices.Contains(document.Readers, l.User) }
	for id, version := range l.Versions {
		if checkDocument(RuleNoDeletedDocument, id, countStates(id, func(ExpectedDocument) bool { return true }) > 0) &&
			checkDocument(RuleNoOlderVersion, id, countStates(id, func(d ExpectedDocument) bool { return d.Version == version }) > 0) {
			checkDocument(RuleNoLeak, id, countStates(id, func(d ExpectedDocument) bool { return d.Version == version && isReadable(d) }) > 0)
			hasAttribute := func(d ExpectedDocument) bool { return d.Version == version && d.Attribute == l.Attributes[id] }
			if l.ShowsAttribute {
				checkDocument(RuleHitMatchesVersion, id, countStates(id, hasAttribute) > 0)
			}
		}
	}
	for id := range floor.Documents {
		if !l.Stale && countStates(id, isReadable) == len(possible) {
			checkDocument(RuleFreshComplete, id, l.Versions[id] != 0)
		}
	}
	if l.ShowsAttribute {
		possible.checkFacetCounts(l, s)
	}
}

// checkFacetCounts bounds the count of each value by the readable documents that have it in all of s, and in any.
func (s sequence) checkFacetCounts(l *Listing, search subject) {
	type match struct {
		id        string
		attribute int64
	}
	stateCounts := map[match]int{}
	for _, transition := range s {
		for id, document := range transition.Documents {
			if document.Attribute != 0 && slices.Contains(document.Readers, l.User) {
				stateCounts[match{id, document.Attribute}]++
			}
		}
	}
	minCounts, maxCounts := map[int64]int{}, map[int64]int{}
	for m, stateCount := range stateCounts {
		if maxCounts[m.attribute]++; stateCount == len(s) && !l.Stale {
			minCounts[m.attribute]++
		}
	}
	for _, counts := range []map[int64]int{l.FacetCounts, minCounts} {
		for value := range counts {
			count := l.FacetCounts[value]
			describe := func() string {
				return fmt.Sprintf("facet value %d has the count %d, expected %d to %d", value, count, minCounts[value], maxCounts[value])
			}
			search.checkRule(RuleNoLeak, count <= maxCounts[value], describe)
			search.checkRule(RuleFreshComplete, count >= minCounts[value], describe)
		}
	}
}
