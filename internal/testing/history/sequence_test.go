package history

import "testing"

// newTransition leaves one document with version and readers, or none if version is 0.
func newTransition(call Call, version int64, readers ...string) Record {
	transition := &Transition{Call: call, Org: "repaired"}
	if version != 0 {
		transition.Documents = map[string]ExpectedDocument{"t-1": {version, readers, version}}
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

func TestAttributeUpdateRules(t *testing.T) {
	listAttributes := func(version, attribute int64, facetCounts map[int64]int) []Record {
		record := newListing(newCall(20, 21), version, false)
		record.Listing.ShowsAttribute, record.Listing.FacetCounts = true, facetCounts
		record.Listing.Attributes = map[string]int64{"t-1": attribute}
		return listRecords(record)
	}
	current := listAttributes(4, 4, map[int64]int{4: 1})
	runRuleCases(t, listRecords(newTransition(newCall(3, 4), 2, testUser), newTransition(newCall(5, 6), 4, testUser)), []ruleCase{
		{"hit has the replaced attribute", RuleHitMatchesVersion, nil, current, listAttributes(4, 2, map[int64]int{4: 1})},
		{"facet counts the replaced attribute", RuleNoLeak, nil, current, listAttributes(4, 4, map[int64]int{2: 1, 4: 1})},
		{"facet lacks the update", RuleFreshComplete, nil, current, listAttributes(4, 4, nil)},
		{"facet counts a revoked document", RuleNoLeak, listRecords(newTransition(newCall(10, 11), 4)),
			listAttributes(0, 0, nil), listAttributes(0, 0, map[int64]int{4: 1})},
	})
}
