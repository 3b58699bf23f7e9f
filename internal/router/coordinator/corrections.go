package coordinator

import (
	"cmp"

	"github.com/genswitch/genswitch/internal/base/apierror"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/parser"
	"github.com/genswitch/genswitch/internal/engine/typo"
)

// findGuessedCorrections follows a valid guess, whose answers have counted s.words. Only two edits take a further round,
// since that walk of a dictionary costs twenty times as much. It marks page as stale if a count is.
func (s *Search) findGuessedCorrections(page *pb.SearchResponse) ([]*pb.Correction, error) {
	home := &pb.PartitionStatistics{Principals: s.parts[0].answer.Principals}
	defer func() { page.Stale = page.Stale || home.Stale }()
	return typo.FindCorrections(s.words, func(words []*pb.Correction, editCount int) ([]*pb.Correction, error) {
		if editCount > 1 {
			s.requireBarriers()
			return s.countCandidates(home, words, editCount)
		}
		sums := s.parts[0].answer.Corrections
		for i, p := range s.parts {
			if count := len(p.answer.Corrections); count != len(words) {
				return nil, apierror.New(apierror.Unavailable, "partition %d counted %d words, expected %d", p.ID, count, len(words))
			} else if i > 0 {
				typo.AddCounts(sums, p.answer.Corrections)
			}
		}
		return sums, nil
	})
}

// findCorrectedPage is FindPageFromTable for query with the corrections that s has found. wasStale means that those are.
func (s *Search) findCorrectedPage(memory *Memory, query *pb.SearchRequest, corrections []*pb.Correction, wasStale bool) (*pb.SearchResponse, error) {
	next := &Search{Guesser: s.Guesser, cluster: s.cluster, query: query.CloneVT(), batchSize: s.batchSize}
	for _, p := range s.parts {
		next.parts = append(next.parts, &part{Partition: p.Partition})
	}
	next.query.Expansion = cmp.Or(s.query.Statistics.Expansion.CloneVT(), &pb.Expansion{})
	parser.SetCorrections(next.query.Expansion, corrections)
	s.RecordAnswers(memory)
	page, err := next.FindPageFromTable(memory, s.generationID)
	if page == nil || err != nil {
		return nil, err
	}
	// With an equal timestamp, the principals were current while the partitions counted, so no correction is from an unreadable document.
	isUserUnchanged := next.parts[0].answer.Principals.MembershipTimestamp == s.parts[0].answer.Principals.MembershipTimestamp
	if !isUserUnchanged || next.generationID != s.generationID {
		return nil, nil
	}
	s.ExtraRound, page.Stale = ExtraCorrections, page.Stale || wasStale
	return page, nil
}
