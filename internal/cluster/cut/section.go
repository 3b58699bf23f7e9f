package cut

import (
	"slices"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// Section is the cursors of one attempt for consecutive key ranges that together hold whole organizations.
type Section []*pb.CutCursor

// IsAtEnd reports whether cursor has been read up to its marker.
func IsAtEnd(cursor *pb.CutCursor) bool { return cursor.ReadTimestamp >= cursor.MarkerClock }

func (s Section) getKeys() keyspace.Range {
	return keyspace.Range{First: keyspace.DecodeRange(s[0].Range).First, Last: keyspace.DecodeRange(s[len(s)-1].Range).Last}
}

func (s Section) checkCoverage(keys keyspace.Range) error {
	var ranges []keyspace.Range
	for _, part := range s {
		ranges = append(ranges, keyspace.DecodeRange(part.Range))
	}
	if !keys.HasWholeOrgs() || !keys.IsCoveredBy(ranges) || slices.ContainsFunc(s, func(part *pb.CutCursor) bool { return part.AttemptId != s[0].AttemptId }) {
		return apierror.New(apierror.InvalidRequest, "cursors must have the latest cursor of every part of one section, in their original order")
	}
	return nil
}

// IterateIndependentSections yields the smallest sections of which s consists.
func (s Section) IterateIndependentSections(yield func(Section) bool) {
	for start, end := 0, 1; end <= len(s); end++ {
		if s[start:end].getKeys().HasWholeOrgs() {
			if !yield(s[start:end]) {
				return
			}
			start = end
		}
	}
}
