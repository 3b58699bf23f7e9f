package history

import (
	"fmt"
	"slices"

	"github.com/genswitch/genswitch/client"
)

// Bulk is the response to the first attempt of a bulk request by the only writer of a register. All of its
// lines are for that register, and their versions are distinct and above the register's.
type Bulk struct {
	Call
	Org   string     `json:"org"`
	Lines []BulkLine `json:"lines"`
	// SupersededCount is the sum of the response's counts of superseded ACLs and memberships.
	SupersededCount int `json:"superseded_count,omitempty"`
}

// BulkLine is a line and its item.
type BulkLine struct {
	Op      string          `json:"op"`
	Version int64           `json:"version"`
	Item    client.BulkItem `json:"item"`
}

// supersedesLine reports whether l wins against other. An attribute update never does against a put.
func (l BulkLine) supersedesLine(other BulkLine) bool {
	return l.Version > other.Version && (l.Op != client.OpSetAttributes || other.Op == client.OpSetAttributes)
}

// checkBulk allows for the router's repetition of lines, which makes them duplicates, or lets them lose to later lines.
func checkBulk(b *Bulk, counts tally) {
	s := subject{&b.Call, counts, func() string { return fmt.Sprintf("bulk request %+v in %s", b.Lines, b.Org) }}
	supersededCount := 0
	for index, line := range b.Lines {
		item, earlier, later := line.Item, b.Lines[:index], b.Lines[index+1:]
		checkLine := func(holds bool, expectation string) {
			s.checkRule(RuleNoLostWrite, holds, func() string { return fmt.Sprintf("line %d %s", index+1, expectation) })
		}
		isSuperseded, isPermissionChange := item.Result == client.ResultSuperseded, line.Op == client.OpSetACL || isMembershipOp(line.Op)
		hasLostToLaterLine := isSuperseded && slices.ContainsFunc(later, func(other BulkLine) bool {
			return other.supersedesLine(line) && other.Item.Result != client.ResultApplied
		})
		checkLine(item.Line == index+1, "has another number in its item")
		checkLine(!item.SupersededByLaterLine || isPermissionChange && hasLostToLaterLine, "is marked, but has lost to no repeated later line")
		if isSuperseded && isPermissionChange && !item.SupersededByLaterLine {
			supersededCount++
		}
		if isSuperseded {
			hasLostToEarlierLine := slices.ContainsFunc(earlier, func(other BulkLine) bool { return other.supersedesLine(line) })
			checkLine(hasLostToEarlierLine || hasLostToLaterLine && (item.SupersededByLaterLine || !isPermissionChange), "counts as superseded, but no earlier line is higher")
			checkLine(slices.ContainsFunc(b.Lines, func(other BulkLine) bool { return other.Version == item.Version && other.Version > line.Version }) &&
				!slices.ContainsFunc(earlier, func(other BulkLine) bool { return other.Item.Version > item.Version }), "reports a version that the register cannot have")
		} else if item.Result != "" {
			checkLine(item.Version == line.Version && !slices.ContainsFunc(earlier, func(other BulkLine) bool { return other.Item.Result != "" && other.supersedesLine(line) }),
				"is in effect, but reports another version or follows a higher line")
		}
	}
	s.checkRule(RuleNoLostWrite, b.SupersededCount == supersededCount, func() string {
		return fmt.Sprintf("%d permission changes count as superseded, expected %d", b.SupersededCount, supersededCount)
	})
}
