package history

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/genswitch/genswitch/client"
)

// oracle is a sequential implementation of document 0 and three groups.
type oracle struct {
	content     rank
	acl         *ACL
	memberships map[[2]string]rank
	// ignoresDenyLists injects a defect.
	ignoresDenyLists bool
}

var oraclePrincipals = []string{"user:u", "group:a", "group:b", "group:c"}

func applyRank(current *rank, written rank) (string, int64) {
	result := client.ResultSuperseded
	if written == *current {
		result = client.ResultDuplicate
	} else if written > *current {
		result, *current = client.ResultApplied, written
	}
	return result, current.getVersion()
}

func (o *oracle) applyACL(acl *ACL) (string, int64) {
	var current rank
	if o.acl != nil {
		current = makeRank(o.acl.Version, false)
	}
	result, version := applyRank(&current, makeRank(acl.Version, false))
	if result == client.ResultApplied {
		o.acl = acl
	}
	return result, version
}

func (o *oracle) applyWrite(w *Write) {
	var result, aclResult string
	var version int64
	switch {
	case isMembershipOp(w.Op):
		key := [2]string{w.Principal, groupPrefix + w.Group}
		current := o.memberships[key]
		result, version = applyRank(&current, w.getRank())
		o.memberships[key] = current
	case w.Op == client.OpSetACL:
		result, version = o.applyACL(w.ACL)
	default:
		result, version = applyRank(&o.content, w.getRank())
		if w.ACL != nil {
			aclResult, _ = o.applyACL(w.ACL)
		}
	}
	w.Result, w.ACLResult, w.ResultVersion = "", "", 0
	if w.Outcome == OutcomeOK {
		w.Result, w.ACLResult, w.ResultVersion = result, aclResult, version
	}
}

// findVisibleVersion returns the version that testUser can read, or 0.
func (o *oracle) findVisibleVersion() int64 {
	held := principalSet{"user:u": true}
	for range oraclePrincipals {
		for key, state := range o.memberships {
			held[key[1]] = held[key[1]] || held[key[0]] && state.hasValue()
		}
	}
	if !o.content.hasValue() || o.acl == nil || !held.containsAny(o.acl.Allow) || held.containsAny(o.acl.Deny) && !o.ignoresDenyLists {
		return 0
	}
	return o.content.getVersion()
}

func drawChange(random *rand.Rand, version int64) Change {
	acl := newACL(version, oraclePrincipals[version%4])
	if version%3 == 0 {
		acl.Deny = []string{oraclePrincipals[1+version/3%3]}
	}
	membership := Change{Version: version, Group: string(rune('a' + random.IntN(3))), Principal: oraclePrincipals[random.IntN(4)]}
	switch random.IntN(8) {
	case 0:
		return Change{Op: client.OpDelete, Version: version}
	case 1:
		return newPutChange(0, version, acl)
	case 2, 3:
		return newPutChange(0, version, nil)
	case 4:
		return Change{Op: client.OpSetACL, ACL: acl}
	case 5:
		membership.Op = client.OpAddMember
	default:
		membership.Op = client.OpRemoveMember
	}
	return membership
}

// simulateHistory runs overlapping calls, each of which takes effect at a random instant. Versions
// arrive out of order and repeatedly, and writes with an unknown outcome land late or never.
func simulateHistory(seed uint64, o *oracle) []Record {
	random := rand.New(rand.NewPCG(seed, 0))
	type step struct {
		instant Time
		run     func()
	}
	var steps []step
	var records []Record
	for second := range 400 {
		call := newCall(second, second+1+random.IntN(6))
		instant := call.Start + time.Duration(random.Int64N(int64(call.End-call.Start)))
		if random.IntN(2) == 0 {
			steps = append(steps, step{instant, func() { records = append(records, newProbe(call, o.findVisibleVersion())) }})
			continue
		}
		takesEffect := true
		switch random.IntN(10) {
		case 0:
			call.Outcome, takesEffect = OutcomeRefused, false
		case 1:
			call.Outcome, takesEffect = OutcomeUnknown, random.IntN(2) == 0
			instant += time.Duration(random.IntN(60)) * time.Second
		}
		record := newWrite(call, drawChange(random, int64(1+second/8+random.IntN(3))))
		records = append(records, record)
		if takesEffect {
			steps = append(steps, step{instant, func() { o.applyWrite(record.Write) }})
		}
	}
	slices.SortFunc(steps, func(a, b step) int { return cmp.Compare(a.instant, b.instant) })
	o.memberships = map[[2]string]rank{}
	for _, step := range steps {
		step.run()
	}
	return records
}

func TestLinearizableHistoriesHaveNoViolation(t *testing.T) {
	for seed := range uint64(100) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			report := checkRecords(t, simulateHistory(seed, &oracle{}))
			if report.GetViolationCount() != 0 || report.GetRule(RuleNoLeak).CheckCount == 0 {
				t.Errorf("expected checks of %s and no violation, got %+v", RuleNoLeak, report.Rules)
			}
		})
	}
}

// A single history need not contain a query that a deny list certainly forbids, so this sums several.
func TestIgnoredDenyListsAreReportedAsLeaksOnly(t *testing.T) {
	var leakCount, violationCount int64
	for seed := range uint64(10) {
		report := checkRecords(t, simulateHistory(seed, &oracle{ignoresDenyLists: true}))
		leakCount += report.GetRule(RuleNoLeak).ViolationCount
		violationCount += report.GetViolationCount()
	}
	if leakCount == 0 || leakCount != violationCount {
		t.Errorf("%d of %d violations are leaks, expected all and at least one", leakCount, violationCount)
	}
}
