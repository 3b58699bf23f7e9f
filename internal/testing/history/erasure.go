package history

import (
	"fmt"
	"math"
	"slices"

	"github.com/genswitch/genswitch/client"
)

// erasedRank is a tombstone above every version. An erasure writes it to the content of each document
// of its organization. The memberships stay, so a hit that passes a deny list because they were erased
// before the document is a leak.
const erasedRank = rank(math.MaxUint64)

// getErasure returns the earliest start of an erasure of org that was not refused, and the earliest
// acknowledgement. Each is never if there is none.
func (m *model) getErasure(org OrgIndex) interval {
	erasure := interval{never, never}
	for _, call := range m.erasures[org] {
		if erasure.from = min(erasure.from, call.Start); call.Outcome == OutcomeOK {
			erasure.to = min(erasure.to, call.End)
		}
	}
	return erasure
}

// checkNotErased checks that the organization of an accepted write was not known to be erased.
func (c *checker) checkNotErased(s subject, org OrgIndex) bool {
	acknowledged := c.getErasure(org).to
	return acknowledged == never || s.checkRule(RuleNoDeletedDocument, s.Start <= acknowledged, func() string {
		return "the organization's erasure was acknowledged at " + formatTime(acknowledged)
	})
}

// checkErasedFeed checks that a feed which started after an erasure holds only that erasure. One that
// overlaps it can hold any part of the earlier changes.
func checkErasedFeed(s subject, f *Feed, erasure interval) {
	if f.Start > erasure.to {
		s.checkRule(RuleNoDeletedDocument, slices.Equal(f.Changes, []Change{{Op: client.OpEraseOrg, Version: 1}}), func() string {
			return fmt.Sprintf("it has %d changes, expected only the erasure that was acknowledged at %s", len(f.Changes), formatTime(erasure.to))
		})
	}
}
