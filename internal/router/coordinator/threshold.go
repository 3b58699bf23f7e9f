package coordinator

import (
	"cmp"
	"math"
	"slices"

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
	if err := s.requestScores(others, principals, new(s.estimateThreshold(sample, parts))); err != nil {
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
	request := &pb.ScoreRequest{Partitions: s.listReads(parts), Search: s.query, Principals: principals, MinScore: minScore}
	request.MaxAttributeBytes = uint32(maxCandidateAttributeBytes / len(s.parts))
	request.PagePartitionCount = uint32(s.pagePartitionCount)
	answers, err := s.cluster.Score(request)
	for i := 0; i < len(parts) && err == nil; i++ {
		p := parts[i]
		p.answer = answers[i]
		err = cmp.Or(s.acceptAnswer(p, p.answer.Range, p.answer.Timestamp), s.checkGeneration(p, p.answer.GenerationId, p.answer.GenerationUuid))
	}
	return err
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
func (s *Search) estimateThreshold(sample, parts []*part) float64 {
	hits, orgHash := s.mergeAnswers(sample).Hits, keyspace.HashName(s.query.Org)
	if len(hits) == 0 {
		return 0
	}
	rank := findThresholdRank(int(s.query.Limit), measureKeyCount(sample, orgHash)/measureKeyCount(parts, orgHash))
	if rank > len(hits) {
		return 0
	}
	return hits[rank-1].Score
}

func measureKeyCount(parts []*part, orgHash uint64) (keyCount float64) {
	for _, p := range parts {
		first, last := p.Range.GetDocumentHashes(orgHash)
		keyCount += float64(last-first) + 1
	}
	return keyCount
}

// findThresholdRank returns the lowest rank, from 1, at which a sample's hit is unlikely to be on
// the page. That hit is on it if the sample holds rank of the page's hits, whose number is binomial.
func findThresholdRank(limit int, sampleShare float64) int {
	// In logarithms, because the first terms underflow for a long page.
	logChance, tailChance := float64(limit)*math.Log1p(-sampleShare), 1.0
	for count := range limit {
		if tailChance -= math.Exp(logChance); tailChance <= maxThresholdMissChance {
			return count + 1
		}
		logChance += math.Log(float64(limit-count) / float64(count+1) * sampleShare / (1 - sampleShare))
	}
	return limit + 1
}
