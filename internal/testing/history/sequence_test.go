package history

import "testing"

// newTransition leaves one document with version and readers, or none if version is 0.
func newTransition(call Call, version int64, readers ...string) Record {
	transition := &Transition{Call: call, Org: "repaired"}
	if version != 0 {
		transition.Documents = map[string]ExpectedDocument{"t-1": {version, readers}}
	}
	return Record{Transition: transition}
}

// newListing has no hit if version is 0.
func newListing(call Call, version int64, isStale bool) Record {
	listing := &Listing{Call: call, Org: "repaired", User: testUser, Stale: isStale}
	if version != 0 {
		listing.Versions = map[string]int64{"t-1": version}
	}
	return Record{Listing: listing}
}

func TestSequenceRules(t *testing.T) {
	const stuckVersion = 1 << 40
	runRuleCases(t, listRecords(newTransition(newCall(3, 4), stuckVersion, testUser)), []ruleCase{
		{"repair is undone", RuleNoOlderVersion, listRecords(newTransition(newCall(10, 13), 8, testUser)),
			listRecords(newListing(newCall(12, 14), stuckVersion, false), newListing(newCall(9, 11), 8, false)),
			listRecords(newListing(newCall(14, 15), stuckVersion, true))},
		{"replay revives a document", RuleNoDeletedDocument, listRecords(newTransition(newCall(20, 23), 0), newTransition(newCall(10, 13), 0)),
			listRecords(newListing(newCall(12, 22), stuckVersion, false)),
			listRecords(newListing(newCall(21, 22), stuckVersion, false))},
		{"hit before the first write", RuleNoDeletedDocument, nil,
			listRecords(newListing(newCall(1, 2), 0, false), newListing(newCall(2, 5), 0, false)),
			listRecords(newListing(newCall(1, 2), stuckVersion, false))},
		{"hit after a reset of the ACL", RuleNoLeak, listRecords(newListing(newCall(14, 15), stuckVersion, false)),
			listRecords(newTransition(newUnknownCall(10, 13), stuckVersion)),
			listRecords(newTransition(newCall(10, 13), stuckVersion))},
		{"readable document is missing", RuleFreshComplete, nil,
			listRecords(newListing(newCall(5, 6), 0, true)),
			listRecords(newListing(newCall(5, 6), 0, false))},
	})
}
