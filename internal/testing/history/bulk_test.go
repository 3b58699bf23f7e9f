package history

import (
	"testing"

	"github.com/genswitch/genswitch/client"
)

func newBulkLine(op string, version int64, result string, reportedVersion int64) BulkLine {
	return BulkLine{op, version, client.BulkItem{WriteResult: client.WriteResult{Result: result, Version: reportedVersion}}}
}

func newBulk(supersededCount int, lines ...BulkLine) []Record {
	for index := range lines {
		lines[index].Item.Line = index + 1
	}
	return listRecords(Record{Bulk: &Bulk{Call: newCall(1, 2), Lines: lines, SupersededCount: supersededCount}})
}

func TestBulkRules(t *testing.T) {
	const applied, duplicate, superseded = client.ResultApplied, client.ResultDuplicate, client.ResultSuperseded
	lowerApplied, lowerSuperseded := newBulkLine(client.OpSetACL, 1, applied, 1), newBulkLine(client.OpSetACL, 1, superseded, 2)
	higherApplied, higherRepeated := newBulkLine(client.OpSetACL, 2, applied, 2), newBulkLine(client.OpSetACL, 2, duplicate, 2)
	marked, update := lowerSuperseded, newBulkLine(client.OpSetAttributes, 3, applied, 3)
	marked.Item.SupersededByLaterLine = true
	put := newBulkLine(client.OpPut, 2, applied, 2)
	runRuleCases(t, nil, []ruleCase{
		{"lines apply out of order", RuleNoLostWrite, nil, newBulk(1, higherApplied, lowerSuperseded), newBulk(0, higherApplied, lowerApplied)},
		{"repeated ACL counts as superseded", RuleNoLostWrite, nil, newBulk(0, marked, higherRepeated), newBulk(1, lowerSuperseded, higherRepeated)},
		{"mark hides a reordering", RuleNoLostWrite, nil, newBulk(0, lowerApplied, higherApplied), newBulk(0, marked, higherApplied)},
		{"mark hides a loss to an earlier line", RuleNoLostWrite, nil, newBulk(1, higherRepeated, lowerSuperseded), newBulk(0, higherRepeated, marked)},
		{"count omits a line", RuleNoLostWrite, nil, nil, newBulk(0, higherApplied, lowerSuperseded)},
		{"put in effect reports the update above it", RuleNoLostWrite, nil, newBulk(0, update, put), newBulk(0, update, newBulkLine(client.OpPut, 2, applied, 3))},
		{"superseded put omits the update above it", RuleNoLostWrite, nil,
			newBulk(0, update, put, newBulkLine(client.OpPut, 1, superseded, 3)), newBulk(0, update, put, newBulkLine(client.OpPut, 1, superseded, 2))},
	})
}

func TestRulesForTheACLOfARefusedPut(t *testing.T) {
	newRefusedPut := func(allow, aclResult string) []Record {
		record := newPut(newRefusedCall(10, 11), 2, newACL(3, allow))
		record.Write.ACLResult = aclResult
		return listRecords(record)
	}
	revocation, grant := newSetACL(newCall(3, 4), newACL(2, "user:other")), newRefusedPut("user:"+testUser, client.ResultApplied)
	oldText, omission := listRecords(newProbe(newCall(20, 21), 1)), listRecords(newProbe(newCall(20, 21), 0, markStale))
	runRuleCases(t, listRecords(newPut(newCall(1, 2), 1, publicACL)), []ruleCase{
		{"its revocation is ignored", RuleNoLeak, oldText, newRefusedPut("user:other", ""), newRefusedPut("user:other", client.ResultApplied)},
		{"its new reader sees the previous text", RuleNoLeak, append(grant, revocation), omission, oldText},
		{"fresh answer omits the awaiting document", RuleFreshComplete, append(grant, newFault(15, 25)), omission, listRecords(newProbe(newCall(20, 21), 0))},
		{"document stays hidden after its text", RuleVisibility, append(grant, omission...), nil, listRecords(newPut(newCall(12, 13), 2, nil))},
	})
}
