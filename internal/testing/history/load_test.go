package history

import (
	"slices"
	"strings"
	"testing"

	"github.com/genswitch/genswitch/client"
)

// newInitialPut returns the full record that a Load abbreviates.
func newInitialPut(call Call, document DocumentIndex) Record {
	layout := NewOrgLayout(0, testSource.GetOrgs()[0])
	change, text := layout.BuildInitialPut(0, document), GetDocumentText(testSource, document, 0)
	change.Content.TitleHash, change.Content.BodyHash = HashText(text.Title), HashText(text.Body)
	record := newWrite(call, change)
	record.Write.Revision, record.Write.ACLResult = 0, client.ResultApplied
	return record
}

func TestLoadIsAsStrictAsTheWritesThatItAbbreviates(t *testing.T) {
	load := Load{Call: newCall(10, 20)}
	writes := listRecords(newInitialPut(load.Call, 0), newInitialPut(load.Call, 1))
	if !load.AddWrite(writes[0].Write) || !load.AddWrite(writes[1].Write) || len(load.Documents) != 1 ||
		load.AddWrite(setReply(newInitialPut(load.Call, 2), client.ResultDuplicate, 1).Write) {
		t.Fatalf("the load is %+v, expected only the two applied puts, in one range", load)
	}
	put := writes[0].Write
	membership := newMembership(newCall(1, 2), client.OpAddMember, adminsGroup, userPrefix+testUser, 1)
	members := Change{Op: client.OpAddMember, Group: adminsGroup, Principal: userPrefix + testUser, Version: 1}
	showInitial := func(search *Search) { search.Hits[0].TitleHash = put.Content.TitleHash }
	readInitial := func(call Call, change func(*Read)) Record {
		read := &Read{Call: call, Version: 1, Content: new(*put.Content), ACL: new(*put.ACL)}
		change(read)
		return Record{Read: read}
	}
	correct := listRecords(newProbe(newCall(5, 6), 0), newProbe(newCall(11, 12), 0), newProbe(newCall(13, 14), 1, showInitial),
		newProbe(newCall(21, 22), 1, showInitial), readInitial(newCall(21, 22), func(*Read) {}),
		newFeed(newCall(21, 22), members, put.Change, writes[1].Write.Change))
	cases := []ruleCase{
		{name: "hit before the load", rule: RuleNoRefusedWrite, violating: listRecords(newProbe(newCall(5, 6), 1, showInitial))},
		{name: "missing after it was shown", rule: RuleNoLostWrite, violating: listRecords(newProbe(newCall(13, 14), 1, showInitial), newRead(newCall(15, 16), 0, nil))},
		{name: "missing after the load", rule: RuleFreshComplete, violating: listRecords(newProbe(newCall(21, 22), 0))},
		{name: "other title", rule: RuleHitMatchesVersion, violating: listRecords(newProbe(newCall(21, 22), 1))},
		{name: "other body", rule: RuleHitMatchesVersion, violating: listRecords(readInitial(newCall(21, 22), func(r *Read) { r.Content.BodyHash++ }))},
		{name: "other attributes", rule: RuleHitMatchesVersion, violating: listRecords(readInitial(newCall(21, 22), func(r *Read) { r.Content.Updated++ }))},
		{name: "other ACL", rule: RuleNoLostWrite, violating: listRecords(readInitial(newCall(21, 22), func(r *Read) { r.ACL.Allow = nil }))},
		{name: "absent from the feed", rule: RuleNoLostWrite, violating: listRecords(newFeed(newCall(21, 22), members, put.Change))},
		{name: "applied after a later version", rule: RuleNoLostWrite, violating: listRecords(newPut(newCall(3, 4), 2, nil))},
		{name: "older after an edit", rule: RuleNoOlderVersion, violating: listRecords(newPut(newCall(21, 22), 2, nil), newProbe(newCall(23, 24), 1, showInitial))},
		{name: "denied user", rule: RuleNoLeak, violating: listRecords(newSetACL(newCall(21, 22), newACL(2, "user:other")), newProbe(newCall(23, 24), 1, showInitial))},
	}
	for i := range cases {
		cases[i].correct = correct
	}
	t.Run("writes", func(t *testing.T) { runRuleCases(t, append(slices.Clone(writes), membership), cases) })
	t.Run("load", func(t *testing.T) { runRuleCases(t, listRecords(Record{Load: &load}, membership), cases) })
}

func TestMalformedLoadsAreRejected(t *testing.T) {
	for expected, ranges := range map[string][]DocumentRange{"overlap": {{0, 3}, {2, 1}}, "the corpus has": {{11, 2}}} {
		_, err := CheckFile(writeHistory(t, listRecords(Record{Load: &Load{newCall(1, 2), ranges}})))
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("ranges %v give the error %v, expected one with %q", ranges, err, expected)
		}
	}
}

func TestMergedSharesKeepEveryViolationAndSample(t *testing.T) {
	var shares []*Share
	for version := range int64(2) {
		query := newProbe(newCall(3, 4), version, func(search *Search) { search.Scheduled = search.Start })
		share, err := CheckShare(writeHistory(t, listRecords(initialPut, query)))
		if err != nil {
			t.Fatal(err)
		}
		shares = slices.Insert(shares, 0, share)
	}
	shares[1].ShiftTimes(2 * windowLength)
	report := MergeShares(shares)
	if rule := report.GetRule(RuleFreshComplete); rule.CheckCount != 2 || rule.ViolationCount != 1 || len(rule.Examples) != 1 ||
		report.Figures.Queries.Count != 2 || len(report.Figures.Windows) != 3 {
		t.Errorf("unexpected report %+v", report)
	}
}
