package coordinator

import (
	"cmp"
	"slices"

	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/parser"
)

// maxHomeThresholdMissChance is far below 1%, since a miss repeats a round.
const maxHomeThresholdMissChance = 0.002

// ExtraRound is the reason for which a search called a partition more than once.
type ExtraRound int

// The values of ExtraRound. The greatest one that applies counts.
const (
	NoExtraRound ExtraRound = iota
	ExtraTexts
	ExtraUser
	ExtraThreshold
	// ExtraStatistics means that FindPage has answered.
	ExtraStatistics
)

// ExtraRoundNames is indexed by ExtraRound.
var ExtraRoundNames = [...]string{"none", "texts", "user", "threshold", "statistics"}

// FindPageFromTable answers the query of an organization that has a table of statistics, usually with one call for each partition.
// The home partition resolves the user and scores first. It returns neither a page nor an error if FindPage of a new Search must
// answer instead: for other queries, and if the user's memberships change. guessedGenerationID is that of FindPage.
func (s *Search) FindPageFromTable(memory *Memory, guessedGenerationID uint64) (*pb.SearchResponse, error) {
	if q := s.query; q.CountTotal || q.Sort != nil || q.Statistics == nil && (q.CorrectsTypos || parser.MayHaveCondition(q)) {
		return nil, nil
	}
	// These positions are committed before the home partition's barrier begins.
	tokens, hasTable := s.recallTokens(memory, guessedGenerationID)
	if s.query.Statistics.GetTableId() == 0 && (s.query.Statistics != nil || !hasTable) {
		return nil, nil
	}
	defer s.RecordAnswers(memory)
	home, err := s.scoreHome()
	if home == nil {
		return nil, err
	}
	threshold := s.estimateThreshold(s.parts[:1], s.parts, maxHomeThresholdMissChance)
	page, err := s.scoreAboveThreshold(s.parts, s.parts[1:], home.Principals, threshold)
	if err != nil {
		return nil, err
	}
	page.GenerationId, page.GenerationName, page.Statistics = home.GenerationId, home.GenerationName, s.query.Statistics
	user := s.query.User
	if s.precedesTokens(page, tokens) {
		user = ""
	}
	switch {
	case s.HasMissedThreshold:
		s.ExtraRound = ExtraThreshold
	case user != "":
		s.ExtraRound = ExtraUser
	case slices.ContainsFunc(page.Hits, func(hit *pb.Hit) bool { return hit.Text == nil }):
		s.ExtraRound = ExtraTexts
	}
	// With an equal timestamp, the principals were current during the whole second round.
	confirmed, err := s.fetchTexts(page, user)
	if err != nil || user != "" && confirmed.MembershipTimestamp != home.Principals.MembershipTimestamp || removeSupersededHits(page) {
		return nil, err
	}
	return page, nil
}

// scoreHome returns the answer of the home partition, whose generation and statistics it adopts, or nil if that has no table.
func (s *Search) scoreHome() (*pb.SearchResponse, error) {
	s.sample = &pb.PageSample{}
	answers, err := s.cluster.Score(s.buildScoreRequest(s.parts[:1], nil, nil))
	if err != nil || answers[0].Principals == nil {
		return nil, err
	}
	home := answers[0]
	s.generationID, s.generationUUID = home.GenerationId, home.GenerationUuid
	if err := s.acceptScores(s.parts[0], home); err != nil {
		return nil, err
	}
	s.query, s.sample = s.query.CloneVT(), &pb.PageSample{KeyShare: s.measureKeyShare(s.parts[:1])}
	s.query.GenerationId, s.query.Statistics = home.GenerationId, cmp.Or(s.query.Statistics, home.Statistics)
	for _, hit := range home.Hits {
		s.sample.Scores = append(s.sample.Scores, hit.Score)
	}
	return home, nil
}

// precedesTokens reports whether the hits of page, and the ACLs that have kept documents off it, were last written at or before tokens.
// They were then unchanged from before the home partition's answer until their own partitions' barriers, which began after it.
func (s *Search) precedesTokens(page *pb.SearchResponse, tokens []replicaTokens) bool {
	for i := 1; i < len(s.parts); i++ {
		p := s.parts[i]
		written := p.answer.RejectionTimestamp
		for _, hit := range p.listPageHits(page) {
			written = max(written, hit.WriteTimestamp)
		}
		if written > tokens[i].getTimestamp(p.answer.CatalogId) {
			return false
		}
	}
	return true
}
