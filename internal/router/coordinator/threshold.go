package coordinator

import (
	"cmp"
	"slices"

	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
)

const (
	// Up to maxEarlyTextParts partitions return texts with their scores. More would read several times as many texts as the page has.
	maxEarlyTextParts = 12
	// maxThresholdMissChance bounds the chance that a threshold is above the page's last score. It is far below 1%, since a miss repeats a round.
	maxThresholdMissChance = 0.002
)

// scoreParts runs a scoring round, and returns its page without texts.
func (s *Search) scoreParts(principals *pb.Principals) (*pb.SearchResponse, error) {
	// A partition had no match in the view of its statistics, whatever the principals. That is a valid answer.
	parts := slices.DeleteFunc(slices.Clone(s.parts), func(p *part) bool { return p.hasNoMatch })
	if home := s.parts[0]; len(parts) > 0 && home.hasNoMatch {
		parts = slices.Insert(parts, 0, home) // It resolves the user again.
	}
	if s.pagePartitionCount = len(parts); len(parts) > maxEarlyTextParts {
		s.pagePartitionCount = 0
	}
	if s.query.CountTotal {
		return s.scoreAndCount(parts, principals)
	}
	if s.query.Sort != nil {
		return s.scoreInBatches(parts, principals, func(*pb.SearchResponse) error { return nil })
	}
	return s.scoreAboveThreshold(parts, parts, principals, 0)
}

// scoreAboveThreshold scores others, and returns the page of parts, of which the rest has answered.
// A threshold that proves too high costs a further round, and never changes the page.
func (s *Search) scoreAboveThreshold(parts, others []*part, principals *pb.Principals, threshold float64) (*pb.SearchResponse, error) {
	if err := s.requestScores(others, principals, &threshold); err != nil {
		return nil, err
	}
	page := s.mergeAnswers(parts)
	if reachesThreshold(page) {
		return page, nil
	}
	s.HasMissedThreshold = true
	err := s.requestScores(others, principals, nil)
	return s.mergeAnswers(parts), err
}

func (s *Search) requestScores(parts []*part, principals *pb.Principals, minScore *float64) error {
	if len(parts) == 0 {
		return nil
	}
	answers, err := s.cluster.Score(s.buildScoreRequest(parts, principals, minScore))
	for i := 0; i < len(parts) && err == nil; i++ {
		parts[i].maxHitCount, err = 0, s.acceptScores(parts[i], answers[i])
	}
	return err
}

func (s *Search) buildScoreRequest(parts []*part, principals *pb.Principals, minScore *float64) *pb.ScoreRequest {
	return &pb.ScoreRequest{
		Partitions: s.listReads(parts), Search: s.query, Principals: principals, MinScore: minScore, Sample: s.sample,
		MaxAttributeBytes: uint32(maxCandidateAttributeBytes / len(s.parts)), PagePartitionCount: uint32(s.pagePartitionCount),
	}
}

func (s *Search) acceptScores(p *part, answer *pb.SearchResponse) error {
	p.answer = answer
	return cmp.Or(s.acceptAnswer(p, answer.Range, answer.Timestamp), s.checkGeneration(p, answer.GenerationId, answer.GenerationUuid))
}

// BuildSample returns the best hits of the partitions that have answered query, which are a uniform sample of the
// organization, and a score that the whole page probably reaches, or 0.
func BuildSample(query *pb.SearchRequest, answers []*pb.SearchResponse) (_ *pb.PageSample, threshold float64) {
	sample := &pb.PageSample{}
	for _, answer := range answers {
		if answer.Range != nil {
			sample.KeyShare += keyspace.DecodeRange(answer.Range).MeasureKeyShare(keyspace.HashName(query.Org))
		}
		for _, hit := range answer.Hits {
			sample.Hits = append(sample.Hits, &pb.Hit{Id: hit.Id, Score: hit.Score})
		}
	}
	slices.SortFunc(sample.Hits, document.CompareHits)
	sample.Hits = sample.Hits[:min(len(sample.Hits), int(query.Limit))]
	if rank := document.FindUnlikelyRank(int(query.Limit), sample.KeyShare, maxThresholdMissChance); rank <= len(sample.Hits) {
		threshold = sample.Hits[rank-1].Score
	}
	return sample, threshold
}

// reachesThreshold reports whether no match that a partition has skipped can change the hits or HasMore of page.
func reachesThreshold(page *pb.SearchResponse) bool {
	return page.MinScore == 0 || page.HasMore && page.Hits[len(page.Hits)-1].Score >= page.MinScore
}
