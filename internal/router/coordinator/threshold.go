package coordinator

import (
	"cmp"
	"slices"

	"github.com/genswitch/genswitch/internal/base/document"
	"github.com/genswitch/genswitch/internal/base/keyspace"
	"github.com/genswitch/genswitch/internal/base/pb"
)

const (
	// partsPerSamplePart sets the size of the sample, which is scored first. Fewer partitions have none.
	partsPerSamplePart = 8
	// minSampledPostingCount is the number of postings of a query's terms from which a threshold repays the sample's round.
	minSampledPostingCount = 1 << 20
	// Up to maxEarlyTextParts partitions return texts with their scores. More would read several times as many texts as the page has.
	maxEarlyTextParts = 12
	// maxThresholdMissChance bounds the chance that a threshold is above the page's last score.
	maxThresholdMissChance = 0.02
)

// scoreParts runs a scoring round, and returns its page without texts. Partitions skip the matches below a threshold.
// One that proves too high costs a further round, and never changes the page.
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
	sample, others := s.selectSample(parts)
	if err := s.requestScores(sample, principals, nil); err != nil {
		return nil, err
	}
	return s.scoreAboveThreshold(parts, others, principals, s.estimateThreshold(sample, parts, maxThresholdMissChance))
}

// scoreAboveThreshold scores others, and returns the page of parts, of which the rest has answered.
func (s *Search) scoreAboveThreshold(parts, others []*part, principals *pb.Principals, threshold float64) (*pb.SearchResponse, error) {
	if err := s.requestScores(others, principals, &threshold); err != nil {
		return nil, err
	}
	page := s.mergeAnswers(parts)
	if page.MinScore == 0 || page.HasMore && page.Hits[len(page.Hits)-1].Score >= page.MinScore {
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

// selectSample rotates with the query text, which spreads the samples' work and keeps a repeated query cacheable.
func (s *Search) selectSample(parts []*part) (sample, others []*part) {
	sampleCount := len(parts) / partsPerSamplePart
	var postingCount uint64
	for _, frequency := range s.query.Statistics.GetChunkFrequencies() {
		postingCount += frequency
	}
	if sampleCount == 0 || postingCount < minSampledPostingCount {
		return nil, parts
	}
	offset := keyspace.HashName(s.query.Query) % uint64(len(parts))
	rotated := slices.Concat(parts[offset:], parts[:offset])
	return rotated[:sampleCount], rotated[sampleCount:]
}

// estimateThreshold returns a score that the whole page of parts probably reaches, or 0. Partitions are uniform
// samples of the organization.
func (s *Search) estimateThreshold(sample, parts []*part, missChance float64) float64 {
	hits := s.mergeAnswers(sample).Hits
	if len(hits) == 0 {
		return 0
	}
	rank := document.FindUnlikelyRank(int(s.query.Limit), s.measureKeyShare(sample)/s.measureKeyShare(parts), missChance)
	if rank > len(hits) {
		return 0
	}
	return hits[rank-1].Score
}

func (s *Search) measureKeyShare(parts []*part) (keyShare float64) {
	for _, p := range parts {
		keyShare += p.Range.MeasureKeyShare(keyspace.HashName(s.query.Org))
	}
	return keyShare
}
