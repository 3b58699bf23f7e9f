// Package witness decides whether the reports of other voters validate a read that has passed no read barrier.
//
// A voter helps to confirm an entry only together with the members that it awaits. Its bound for a member is at or after every entry
// that it has helped to confirm without that member, and stands still while the member is awaited. Any two quorums share a voter,
// so a reader that has applied the bounds of a quorum has applied every confirmed entry. journal/witnesses.md has the alternatives.
package witness

import (
	"slices"

	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/base/pb"
)

// Verdict is the result of ValidateRead.
type Verdict int

// The values of Verdict.
const (
	// Undecided means that the reports of further voters can make the read Valid.
	Undecided Verdict = iota
	Valid
	// Refused means that the reader may lack a confirmed entry.
	Refused
)

// ValidateRead decides whether reader had applied every entry that was confirmed before it and witnesses were asked.
func ValidateRead(reader *pb.ReplicaReport, witnesses []*pb.ReplicaReport) Verdict {
	reports := append(make([]*pb.ReplicaReport, 0, 4), reader)
	for _, report := range witnesses {
		switch {
		case len(report.GetIncarnations()) == 0:
		case report.Epoch != reader.Epoch || report.Bounds[reader.OwnIndex] > reader.ComparedIndex && !fault.IsInjected(fault.IgnoreWitnessBounds):
			return Refused
		case !slices.ContainsFunc(reports, func(other *pb.ReplicaReport) bool { return other.OwnIndex == report.OwnIndex }):
			reports = append(reports, report)
		}
	}
	var voterCount uint32
	for _, report := range reports {
		own := report.OwnIndex
		if slices.ContainsFunc(reports, func(other *pb.ReplicaReport) bool { return IsFenced(report.Incarnations[own], other.Incarnations[own]) }) {
			return Refused
		} else if own < reader.VoterCount {
			voterCount++
		}
	}
	if 2*voterCount > reader.VoterCount {
		return Valid
	}
	return Undecided
}

// IsFenced reports whether latest is another copy of a node's data directory than incarnation, and no earlier one.
// The high 32 bits of each count the copies.
func IsFenced(incarnation, latest uint64) bool {
	return incarnation != latest && incarnation>>32 <= latest>>32
}
