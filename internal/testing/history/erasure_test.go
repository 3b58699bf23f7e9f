package history

import (
	"testing"

	"github.com/genswitch/genswitch/client"
)

func TestErasureRules(t *testing.T) {
	erasure := Change{Op: client.OpEraseOrg}
	erasureInFeed, putInFeed := Change{Op: client.OpEraseOrg, Version: 1}, newPutChange(0, 1, publicACL)
	erase := newWrite(newCall(10, 13), erasure)
	runRuleCases(t, listRecords(initialPut), []ruleCase{
		{"hit after an erasure", RuleNoDeletedDocument, listRecords(erase),
			listRecords(newProbe(newCall(11, 12), 0), newProbe(newCall(12, 14), 1), newProbe(newCall(14, 15), 0)),
			listRecords(newProbe(newCall(14, 15), 1, markStale))},
		{"missing hit before an erasure", RuleFreshComplete, listRecords(newProbe(newCall(5, 6), 0)),
			listRecords(newWrite(newUnknownCall(3, 4), erasure)),
			listRecords(newWrite(newRefusedCall(3, 4), erasure), erase)},
		{"erasure of another organization", RuleFreshComplete, listRecords(newProbe(newCall(5, 6), 0)),
			listRecords(newWrite(newCall(3, 4), erasure)),
			listRecords(Record{Write: &Write{Call: newCall(3, 4), Org: 1, Change: erasure}})},
		{"GET after an erasure", RuleNoLostWrite, listRecords(erase),
			listRecords(newRead(newCall(11, 12), 1, publicACL), newRead(newCall(14, 15), 0, nil)),
			listRecords(newRead(newCall(14, 15), 1, publicACL))},
		{"write after an erasure", RuleNoDeletedDocument, listRecords(erase),
			listRecords(newPut(newCall(12, 14), 2, nil), newPut(newRefusedCall(14, 15), 3, nil)),
			listRecords(newMembership(newCall(14, 15), client.OpAddMember, "g", "user:u", 1))},
		{"memberships erased before the documents", RuleNoLeak,
			listRecords(erase, newMembership(newCall(3, 4), client.OpAddMember, "g", "user:u", 1), newSetACL(newCall(5, 6), newACL(2, "everyone", "group:g"))),
			listRecords(newProbe(newCall(11, 12), 0)),
			listRecords(newProbe(newCall(11, 12), 1))},
		{"feed keeps a change of an erased organization", RuleNoDeletedDocument, listRecords(erase),
			listRecords(newFeed(newCall(9, 11), putInFeed), newFeed(newCall(14, 15), erasureInFeed)),
			listRecords(newFeed(newCall(14, 15), putInFeed, erasureInFeed))},
		{"feed has an erasure that nobody sent", RuleNoRefusedWrite, listRecords(erase),
			listRecords(newFeed(newCall(5, 6), putInFeed)),
			listRecords(newFeed(newCall(5, 6), putInFeed, erasureInFeed))},
	})
}
