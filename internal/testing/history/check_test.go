package history

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/genswitch/genswitch/client"
	"github.com/genswitch/genswitch/internal/engine/analysis"
	"github.com/genswitch/genswitch/internal/testing/reference"
)

// ruleCase is two histories with a common part: one that is correct, and one that violates rule.
type ruleCase struct {
	name                       string
	rule                       Rule
	common, correct, violating []Record
}

func runRuleCases(t *testing.T, setup []Record, cases []ruleCase) {
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			if report := checkRecords(t, slices.Concat(setup, c.common, c.correct)); report.GetViolationCount() != 0 {
				t.Errorf("the correct history has violations: %+v", report.Rules)
			}
			records := slices.Concat(setup, c.common, c.violating)
			slices.Reverse(records) // The order of records must not matter.
			report := checkRecords(t, records)
			if rule := report.GetRule(c.rule); rule.ViolationCount == 0 || rule.ViolationCount != report.GetViolationCount() || len(rule.Examples) == 0 {
				t.Errorf("expected violations of %s only, got %+v", c.rule, report.Rules)
			}
		})
	}
}

func listRecords(records ...Record) []Record { return records }

var (
	publicACL  = newACL(1, "everyone")
	initialPut = newPut(newCall(1, 2), 1, publicACL)
)

func TestContentRules(t *testing.T) {
	runRuleCases(t, listRecords(initialPut), []ruleCase{
		{"older version after an acknowledgement", RuleNoOlderVersion,
			listRecords(newPut(newCall(10, 12), 2, nil)),
			listRecords(newProbe(newCall(11, 14), 1), newProbe(newCall(13, 14), 2)),
			listRecords(newProbe(newCall(13, 14), 1, markStale))},
		{"older version after an unknown write was shown", RuleNoOlderVersion,
			listRecords(newPut(newUnknownCall(10, 11), 2, nil), newProbe(newCall(50, 51), 1), newProbe(newCall(60, 62), 2)),
			listRecords(newProbe(newCall(61, 63), 1)),
			listRecords(newProbe(newCall(63, 64), 1))},
		{"older version after a write reply named a newer one", RuleNoOlderVersion,
			listRecords(newPut(newUnknownCall(10, 11), 3, nil), setReply(newPut(newCall(12, 13), 2, nil), client.ResultSuperseded, 3)),
			listRecords(newProbe(newCall(14, 15), 3)),
			listRecords(newProbe(newCall(14, 15), 2))},
		{"late put after a delete", RuleNoDeletedDocument,
			listRecords(newDelete(newCall(10, 11), 2), setReply(newPut(newCall(12, 13), 2, nil), client.ResultSuperseded, 2)),
			listRecords(newProbe(newCall(14, 15), 0), newPut(newCall(16, 18), 3, nil), newProbe(newCall(17, 18), 3)),
			listRecords(newProbe(newCall(14, 15), 2))},
		{"refused write", RuleNoRefusedWrite,
			listRecords(newPut(newRefusedCall(10, 11), 2, nil), newProbe(newCall(20, 21), 1)),
			listRecords(newPut(newCall(30, 31), 2, nil), newProbe(newCall(32, 33), 2)),
			listRecords(newProbe(newCall(12, 13), 2))},
		{"write that was not yet sent", RuleNoRefusedWrite,
			listRecords(newPut(newCall(10, 12), 2, nil)),
			listRecords(newProbe(newCall(8, 11), 2)),
			listRecords(newProbe(newCall(8, 9), 2))},
		{"document of another organization", RuleNoRefusedWrite, nil, nil,
			listRecords(newProbe(newCall(0, 1), 1, func(s *Search) { s.Hits[0].Document = 11 }))},
		{"document missing during its edit", RuleFreshComplete,
			listRecords(newPut(newCall(10, 13), 2, nil)),
			listRecords(newProbe(newCall(11, 12), 0, markStale), newDelete(newUnknownCall(20, 21), 3), newProbe(newCall(90, 91), 0)),
			listRecords(newProbe(newCall(11, 12), 0))},
		{"stale for longer than 5 s", RuleVisibility,
			listRecords(newProbe(newCall(6, 9), 0, markStale), newProbe(newCall(30, 31), 0, markStale)),
			listRecords(newFault(10, 20)),
			listRecords(newFault(3, 4))},
		{"title of another version", RuleHitMatchesVersion, nil, nil,
			listRecords(newProbe(newCall(3, 4), 1, func(s *Search) { s.Hits[0].TitleHash++ }))},
		{"snippet of another version", RuleHitMatchesVersion, nil,
			listRecords(newProbe(newCall(3, 4), 1, func(s *Search) { s.Hits[0].Snippet = GetMarker(0, 1) })),
			listRecords(newProbe(newCall(3, 4), 1, func(s *Search) { s.Hits[0].Snippet = GetMarker(0, 2) }))},
		{"match in the text of another version", RuleHitMatchesVersion,
			listRecords(newPut(newCall(10, 11), 2, nil)),
			listRecords(newProbe(newCall(12, 13), 0, func(s *Search) { s.Probe.Revision = 1 })),
			listRecords(newProbe(newCall(12, 13), 2, func(s *Search) { s.Probe.Revision = 1 }))},
		{"hit that the filter rejects", RuleHitMatchesVersion, nil,
			listRecords(newProbe(newCall(3, 4), 1, func(s *Search) { s.Filter.Statuses = 1 })),
			listRecords(newProbe(newCall(3, 4), 1, func(s *Search) { s.Filter.Statuses = 2 }))},
		{"hit listed twice", RuleOneGeneration, nil, nil,
			listRecords(newProbe(newCall(3, 4), 1, func(s *Search) { s.Hits = append(s.Hits, s.Hits[0]) }))},
	})
}

func TestLostWriteRule(t *testing.T) {
	addition := Change{Op: client.OpAddMember, Group: "team", Principal: "user:u", Version: 1}
	removal := Change{Op: client.OpRemoveMember, Group: "team", Principal: "user:u", Version: 2}
	put := newPutChange(0, 1, publicACL)
	runRuleCases(t, listRecords(initialPut), []ruleCase{
		{"GET of an older version", RuleNoLostWrite,
			listRecords(newPut(newCall(10, 12), 2, nil)),
			listRecords(newRead(newCall(11, 14), 1, publicACL), newRead(newCall(13, 14), 2, publicACL)),
			listRecords(newRead(newCall(13, 14), 1, publicACL))},
		{"GET finds nothing", RuleNoLostWrite, nil,
			listRecords(newRead(newCall(1, 3), 0, nil)),
			listRecords(newRead(newCall(3, 4), 0, nil))},
		{"GET of an older ACL", RuleNoLostWrite,
			listRecords(newSetACL(newCall(10, 11), newACL(2, "user:v"))),
			listRecords(newRead(newCall(12, 13), 1, newACL(2, "user:v"))),
			listRecords(newRead(newCall(12, 13), 1, publicACL))},
		{"GET of other principals", RuleNoLostWrite, nil, nil, listRecords(newRead(newCall(3, 4), 1, newACL(1, "user:v")))},
		{"repeated write is applied again", RuleNoLostWrite, nil,
			listRecords(setReply(newPut(newCall(3, 4), 1, publicACL), client.ResultDuplicate, 1)),
			listRecords(newPut(newCall(3, 4), 1, publicACL))},
		{"late put is applied after a delete", RuleNoLostWrite,
			listRecords(newDelete(newCall(10, 12), 3)),
			listRecords(newPut(newCall(11, 14), 2, nil)),
			listRecords(newPut(newCall(13, 14), 2, nil))},
		{"feed lacks a tombstone", RuleNoLostWrite,
			listRecords(newDelete(newCall(10, 11), 2)),
			listRecords(newFeed(newCall(12, 13), Change{Op: client.OpDelete, Version: 2}, Change{Op: client.OpSetACL, ACL: publicACL})),
			listRecords(newFeed(newCall(12, 13), Change{Op: client.OpSetACL, ACL: publicACL}))},
		{"feed lacks a removal", RuleNoLostWrite,
			listRecords(newWrite(newCall(3, 4), addition), newWrite(newCall(5, 6), removal)),
			listRecords(newFeed(newCall(12, 13), put, addition, removal)),
			listRecords(newFeed(newCall(12, 13), put, addition))},
	})
}

func TestLeakRule(t *testing.T) {
	add, remove := client.OpAddMember, client.OpRemoveMember
	setup := listRecords(
		newPut(newCall(1, 2), 1, newACL(1, "group:staff", "group:contractors")),
		newMembership(newCall(1, 2), add, "team", "user:u", 1),
		newMembership(newCall(1, 2), add, "staff", "group:team", 1),
		newMembership(newCall(1, 2), add, "team", "group:staff", 1),
	)
	// newRevocationCase returns a case in which the user has no access once write, from 10 s to 12 s, is done.
	newRevocationCase := func(name string, write Record) ruleCase {
		return ruleCase{name, RuleNoLeak, listRecords(write),
			listRecords(newProbe(newCall(11, 14), 1), newProbe(newCall(10, 11), 0), newProbe(newCall(13, 14), 0)),
			listRecords(newProbe(newCall(13, 14), 1))}
	}
	runRuleCases(t, setup, []ruleCase{
		newRevocationCase("ACL", newSetACL(newCall(10, 12), newACL(2, "user:v"))),
		newRevocationCase("deny list", newSetACL(newCall(10, 12), newACL(2, "everyone", "group:team"))),
		newRevocationCase("direct membership", newMembership(newCall(10, 12), remove, "team", "user:u", 2)),
		newRevocationCase("nested membership", newMembership(newCall(10, 12), remove, "staff", "group:team", 2)),
		newRevocationCase("denied group", newMembership(newCall(10, 12), add, "contractors", "group:staff", 1)),
		{"old membership with a new version", RuleNoLeak,
			listRecords(newMembership(newCall(11, 13), remove, "team", "user:u", 2), newProbe(newCall(10, 20), 2)),
			listRecords(newPut(newCall(12, 15), 2, nil)),
			listRecords(newPut(newCall(14, 15), 2, nil))},
		{"old ACL with a new membership", RuleNoLeak,
			listRecords(newMembership(newCall(3, 4), remove, "team", "user:u", 2),
				newSetACL(newCall(11, 13), newACL(2, "user:v")), newProbe(newCall(10, 20), 1)),
			listRecords(newMembership(newCall(12, 15), add, "team", "user:u", 3)),
			listRecords(newMembership(newCall(14, 15), add, "team", "user:u", 3))},
		{"new version with the ACL that its put replaced", RuleNoLeak,
			listRecords(newPut(newCall(10, 20), 2, newACL(2, "user:v"))),
			listRecords(newProbe(newCall(11, 12), 1)),
			listRecords(newProbe(newCall(11, 12), 2))},
		{"grant with an unknown outcome", RuleNoLeak,
			listRecords(newSetACL(newCall(3, 4), newACL(2, "user:v")), newProbe(newCall(90, 91), 1)),
			listRecords(newSetACL(newUnknownCall(5, 6), newACL(3, "user:u"))),
			listRecords(newSetACL(newRefusedCall(5, 6), newACL(3, "user:u")))},
	})
}

func TestRouteRules(t *testing.T) {
	second, third := &Route{Active: "g2", Epoch: 2}, &Route{Active: "g1", Epoch: 3}
	create, cutover := newCreate(newCall(3, 4), false), newAdmin(newCall(20, 22), AdminCutover, second)
	setIfEpoch := func(a *Admin) { a.IfEpoch = new(uint64(1)) }
	setFirstStart := func(a *Admin) { a.FirstStart = 30 * time.Second }
	runRuleCases(t, listRecords(initialPut), []ruleCase{
		{"earlier route after a cutover", RuleNoEarlierRoute, listRecords(create, cutover),
			listRecords(newProbe(newCall(21, 24), 1), newProbe(newCall(19, 21), 1, answerFromG2),
				newProbe(newCall(23, 24), 1, func(s *Search) { s.RequestedGeneration = "g1" })),
			listRecords(newProbe(newCall(23, 24), 1))},
		{"earlier route after status 202 and its retry", RuleNoEarlierRoute,
			listRecords(create, newAdmin(newCall(10, 11), AdminCutover, &Route{Active: "g2", Epoch: 2, Pending: true}), cutover),
			listRecords(newProbe(newCall(12, 13), 1, answerFromG2), newProbe(newCall(14, 15), 1)),
			listRecords(newProbe(newCall(23, 24), 1))},
		{"cutover with an unknown outcome before a rollback", RuleNoEarlierRoute,
			listRecords(create, cutover, newAdmin(newCall(30, 31), AdminRollback, third), newProbe(newCall(32, 33), 1, answerFromG2)),
			listRecords(newAdmin(newUnknownCall(10, 11), AdminCutover, nil)),
			listRecords(newAdmin(newUnknownCall(10, 11), AdminCutover, nil, setIfEpoch))},
		{"route lookup goes back", RuleNoEarlierRoute, listRecords(create, cutover),
			listRecords(newAdmin(newCall(21, 24), AdminGetRoute, &Route{Active: "g1", Epoch: 1})),
			listRecords(newAdmin(newCall(23, 24), AdminGetRoute, &Route{Active: "g1", Epoch: 1}))},
		{"other generation than requested", RuleOneGeneration, listRecords(create), nil,
			listRecords(newProbe(newCall(10, 11), 1, func(s *Search) { s.RequestedGeneration = "g2" }))},
		{"route moves after a refused cutover", RuleGate, listRecords(create, newProbe(newCall(12, 13), 1, answerFromG2)),
			listRecords(newAdmin(newUnknownCall(10, 11), AdminCutover, nil)),
			listRecords(newAdmin(newRefusedCall(10, 11), AdminCutover, nil))},
		{"cutover to a paused generation", RuleGate, listRecords(newCreate(newCall(3, 4), true), cutover),
			listRecords(newAdmin(newUnknownCall(21, 22), AdminResume, nil)),
			listRecords(newAdmin(newCall(5, 6), AdminResume, nil), newAdmin(newCall(7, 8), AdminPause, nil))},
		{"cutover to a generation that is building", RuleGate, listRecords(create, cutover),
			listRecords(newAdmin(newCall(21, 24), AdminGetState, nil, func(a *Admin) { a.State = client.StateBuilding })),
			listRecords(newAdmin(newCall(23, 24), AdminGetState, nil, func(a *Admin) { a.State = client.StateBuilding }))},
		{"old write is missing after a cutover", RuleGate, listRecords(create, cutover, newFault(0, 100)),
			listRecords(newPut(newCall(18, 19), 2, nil), newProbe(newCall(23, 24), 0, answerFromG2, markStale)),
			listRecords(newProbe(newCall(23, 24), 0, answerFromG2, markStale))},
		{"write before the snapshot is missing after an early cutover", RuleGate,
			listRecords(create, newAdmin(newCall(5, 6), AdminCutover, second), newFault(0, 100)),
			listRecords(newPut(newCall(3, 4), 2, nil), newProbe(newCall(23, 24), 0, answerFromG2, markStale)),
			listRecords(newProbe(newCall(23, 24), 0, answerFromG2, markStale))},
		{"rollback that never gets past the lookup of the epoch", RuleRollbackTime, listRecords(create, cutover),
			listRecords(newAdmin(newUnknownCall(50, 59), AdminGetRoute, nil, setFirstStart)),
			listRecords(newAdmin(newUnknownCall(50, 61), AdminGetRoute, nil, setFirstStart))},
		{"slow rollback with retries", RuleRollbackTime,
			listRecords(create, cutover, newAdmin(newUnknownCall(30, 50), AdminRollback, nil),
				newAdmin(newCall(50, 70), AdminRollback, third, setFirstStart)),
			listRecords(newFault(40, 45)),
			listRecords(newFault(65, 70))},
	})
}

// newReferenceAnswer returns the right answer under schemeJSON if documents 0 to 3 are at version 1.
func newReferenceAnswer(t *testing.T, call Call, schemeJSON string, changes ...func(*Search)) Record {
	return newAnswerForWords(t, call, schemeJSON, func(index DocumentIndex) string { return GetMarker(index, 1) }, changes...)
}

// newAnswerForWords is newReferenceAnswer for a query with one word for each document.
func newAnswerForWords(t *testing.T, call Call, schemeJSON string, getWord func(DocumentIndex) string, changes ...func(*Search)) Record {
	scheme, err := analysis.ParseScheme([]byte(schemeJSON))
	if err != nil {
		t.Fatal(err)
	}
	var documents []reference.Document
	var markers []string
	for index := range DocumentIndex(4) {
		text := GetDocumentText(testSource, index, 1)
		documents = append(documents, reference.Document{ID: text.ID, Title: text.Title, Body: text.Body})
		markers = append(markers, getWord(index))
	}
	search := &Search{Call: call, User: testUser, Query: strings.Join(markers, " "), MatchAny: true, Limit: 10, Compare: true, Generation: "g1"}
	for _, hit := range reference.NewIndex(scheme, documents).Search(search.Query, true) {
		index := DocumentIndex(slices.IndexFunc(documents, func(d reference.Document) bool { return d.ID == hit.ID }))
		search.Hits = append(search.Hits, Hit{Document: index, Version: 1, Score: hit.Score, TitleHash: getContent(index, 1).TitleHash})
	}
	if len(search.Hits) != len(documents) {
		t.Fatalf("the markers of %d documents have %d hits", len(documents), len(search.Hits))
	}
	for _, change := range changes {
		change(search)
	}
	return Record{Search: search}
}

func TestReferenceRule(t *testing.T) {
	var setup []Record
	for index := range DocumentIndex(4) {
		setup = append(setup, newWrite(newCall(1, 2), newPutChange(index, 1, publicACL)))
	}
	call := newCall(10, 11)
	correct := newReferenceAnswer(t, call, analysis.InitialSchemeJSON)
	incomplete := newReferenceAnswer(t, call, analysis.InitialSchemeJSON, func(s *Search) { s.Hits = s.Hits[1:] })
	revocation := Change{Op: client.OpSetACL, Document: correct.Search.Hits[0].Document, ACL: newACL(2, "user:v")}
	newPrefixAnswer := func(hitCount int) Record {
		return newAnswerForWords(t, call, analysis.InitialSchemeJSON, GetMarkerPrefix, func(s *Search) { s.Hits = s.Hits[:hitCount] })
	}
	moveToSecondPage := func(s *Search) {
		s.FirstPage = &FirstPage{Start: 5 * time.Second, Documents: []DocumentIndex{s.Hits[0].Document}}
	}
	runRuleCases(t, setup, []ruleCase{
		{"scores of another scheme", RuleOneGeneration, nil, listRecords(correct),
			listRecords(newReferenceAnswer(t, call, analysis.BenchmarkSchemeJSON))},
		{"missing match", RuleOneGeneration, listRecords(incomplete),
			listRecords(newWrite(newUnknownCall(5, 6), revocation)),
			listRecords(newWrite(newCall(12, 13), revocation))},
		{"edit in flight prevents the comparison", RuleOneGeneration, listRecords(incomplete),
			listRecords(newWrite(newUnknownCall(5, 6), newPutChange(5, 1, nil))),
			listRecords(newWrite(newRefusedCall(5, 6), newPutChange(5, 1, nil)))},
		{"prefix misses a match", RuleOneGeneration, nil, listRecords(newPrefixAnswer(4)), listRecords(newPrefixAnswer(3))},
		{"total counts an unreadable match", RuleOneGeneration,
			listRecords(newReferenceAnswer(t, call, analysis.InitialSchemeJSON, func(s *Search) { s.Hits, s.CountsTotal, s.Total = s.Hits[1:], true, 4 })),
			listRecords(newWrite(newCall(5, 11), revocation)),
			listRecords(newWrite(newCall(5, 6), revocation))},
		{"total omits a match", RuleOneGeneration, nil,
			listRecords(newReferenceAnswer(t, call, analysis.InitialSchemeJSON, func(s *Search) { s.CountsTotal, s.Total = true, 4 })),
			listRecords(newReferenceAnswer(t, call, analysis.InitialSchemeJSON, func(s *Search) { s.CountsTotal, s.Total = true, 3 }))},
		{"second page repeats a hit", RuleOneGeneration, nil,
			listRecords(newReferenceAnswer(t, call, analysis.InitialSchemeJSON, moveToSecondPage, func(s *Search) { s.Hits = s.Hits[1:] })),
			listRecords(newReferenceAnswer(t, call, analysis.InitialSchemeJSON, moveToSecondPage))},
	})
	if report := checkRecords(t, append(setup, correct)); report.GetRule(RuleOneGeneration).CheckCount != 1 {
		t.Errorf("expected 1 comparison, got %+v", report.GetRule(RuleOneGeneration))
	}
}

func TestReportListsUnexercisedRulesAndExplainsViolations(t *testing.T) {
	report := checkRecords(t, listRecords(initialPut, newDelete(newCall(3, 4), 2), newProbe(newCall(5, 6), 1)))
	if rules := report.GetUnexercisedRules(); !slices.Contains(rules, RuleRollbackTime) || slices.Contains(rules, RuleNoDeletedDocument) {
		t.Errorf("unexercised rules are %v", rules)
	}
	var text strings.Builder
	if err := report.WriteText(&text); err != nil {
		t.Fatal(err)
	}
	if expected := "document 0 shows version 1, but the deletion at version 2 was acknowledged or shown at 4.000000s"; !strings.Contains(text.String(), expected) {
		t.Errorf("the report lacks %q:\n%s", expected, &text)
	}
}
