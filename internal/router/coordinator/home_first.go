package coordinator

import (
	"cmp"
	"slices"

	"github.com/genswitch/genswitch/internal/base/attribute"
	"github.com/genswitch/genswitch/internal/base/fault"
	"github.com/genswitch/genswitch/internal/base/pb"
	"github.com/genswitch/genswitch/internal/engine/parser"
)

// ExtraRound is the reason for which a search called a partition more than once.
type ExtraRound int

// The values of ExtraRound. The greatest one that applies counts.
const (
	NoExtraRound ExtraRound = iota
	ExtraTexts
	ExtraUser
	ExtraGuess
	ExtraThreshold
	ExtraCorrections
	// ExtraStatistics means that FindPage has answered.
	ExtraStatistics
)

// ExtraRoundNames is indexed by ExtraRound.
var ExtraRoundNames = [...]string{"none", "texts", "user", "guess", "threshold", "corrections", "statistics"}

// FindPageFromTable answers the query of an organization that has a table of statistics, usually with one call for each partition.
// Unless s.Guesser has a guess, the home partition resolves the user and scores first. It returns neither a page nor an error
// if FindPage of a new Search must answer instead: if the partitions must agree on the names of attributes, for typos, a total or a sort
// without a right guess, if the user's memberships change, and if one partition has improbably many hits of the page. guessedGenerationID is that of FindPage.
func (s *Search) FindPageFromTable(memory *Memory, guessedGenerationID uint64) (*pb.SearchResponse, error) {
	query := s.query
	if s.needsBatches() || query.Statistics == nil && parser.MayHaveCondition(query) {
		return nil, nil
	}
	if s.query.Statistics.GetTableId() == 0 && (s.query.Statistics != nil || !memory.hadTable(s.parts[0].ID, guessedGenerationID)) {
		return nil, nil
	}
	s.RecallTokens(memory)
	defer s.RecordAnswers(memory)
	page, err := s.scoreFromTable()
	if page == nil || err != nil {
		return nil, err
	}
	if corrections, err := s.findGuessedCorrections(page); len(corrections) > 0 {
		return s.findCorrectedPage(memory, query, corrections, page.Stale)
	} else if err != nil || s.mayLackHits(page) {
		return nil, err
	}
	home := s.parts[0].answer
	page.GenerationId, page.GenerationName, page.Statistics = home.GenerationId, home.GenerationName, s.query.Statistics
	user := s.query.User
	if s.precedesTokens(page) || fault.IsInjected(fault.IgnoreTokens) {
		user = ""
	}
	switch {
	case s.HasMissedThreshold:
		s.ExtraRound = ExtraThreshold
	case user != "":
		s.ExtraRound = max(s.ExtraRound, ExtraUser)
	case slices.ContainsFunc(page.Hits, func(hit *pb.Hit) bool { return hit.Text == nil }):
		s.ExtraRound = max(s.ExtraRound, ExtraTexts)
	}
	// With an equal timestamp, the principals were current during all barriers of the other partitions.
	confirmed, err := s.fetchTexts(page, user)
	if err != nil || user != "" && confirmed.MembershipTimestamp != home.Principals.MembershipTimestamp || removeSupersededHits(page) {
		return nil, err
	}
	return page, nil
}

// needsBatches reports whether the answers of all partitions together may be too large.
func (s *Search) needsBatches() bool {
	q := s.query
	return q.CountTotal && q.GroupBy != "" || len(s.parts)*int(q.Limit)*attribute.GetMaxSortKeyBytes(q.Sort) > maxBatchKeyBytes
}

// isRanked reports whether partitions may skip the matches below a threshold.
func (s *Search) isRanked() bool { return !s.query.CountTotal && s.query.Sort == nil }

// scoreFromTable returns the page of all partitions' answers, or nil.
func (s *Search) scoreFromTable() (*pb.SearchResponse, error) {
	s.sample = &pb.PageSample{}
	mayHaveTypos := s.query.CorrectsTypos && s.query.Statistics == nil && s.query.Expansion == nil
	home, areOthersValid, err := s.scoreWithGuess()
	if err == nil && (!s.isRanked() || mayHaveTypos) && !areOthersValid {
		// Words must be counted with the right principals. For a total or a sort, any recent ACL would cost a third round, which FindPage avoids.
		return nil, nil
	} else if home == nil && err == nil {
		s.parts[0].maxHitCount = 0
		home, _, err = s.requestHome(s.buildScoreRequest(s.parts[:1], nil, nil))
	}
	if home == nil || err != nil {
		return nil, err
	} else if areOthersValid {
		return s.mergeAnswersAndCounts()
	}
	var threshold float64
	s.sample, threshold = BuildSample(s.query, []*pb.SearchResponse{home})
	return s.scoreAboveThreshold(s.parts, s.parts[1:], home.Principals, threshold)
}

// requestHome runs a round that starts with the home partition, and adopts its generation and statistics. It returns no answer if that has declined.
func (s *Search) requestHome(request *pb.ScoreRequest) (home *pb.SearchResponse, others []*pb.SearchResponse, _ error) {
	if s.Guesser != nil {
		request.CopyTimestamp = s.Guesser.GetTimestamp()
	}
	answers, err := s.cluster.Score(request)
	if err != nil {
		return nil, nil, err
	}
	if home = answers[0]; s.Guesser != nil {
		s.Guesser.RecordHomeAnswer(home)
	}
	if home.Principals == nil {
		return nil, nil, nil
	}
	s.generationID, s.generationUUID, s.query = home.GenerationId, home.GenerationUuid, s.query.CloneVT()
	s.query.GenerationId, s.query.Statistics = home.GenerationId, cmp.Or(request.Search.Statistics, home.Statistics)
	return home, answers[1:], s.acceptScores(s.parts[0], home)
}

// precedesTokens reports whether the hits of page, the counted documents and the ACLs that have kept documents off it, were last written at or before the start tokens.
// They were then unchanged from the start of the search until their partitions' barriers, and the principals were current at an instant in between.
func (s *Search) precedesTokens(page *pb.SearchResponse) bool {
	for _, p := range s.parts[1:] {
		written := max(p.answer.RejectionTimestamp, p.answer.CountTimestamp)
		for _, hit := range p.listPageHits(page) {
			written = max(written, hit.WriteTimestamp)
		}
		if written > p.startToken.getTimestamp(p.answer.HistoryId) {
			return false
		}
	}
	return true
}
